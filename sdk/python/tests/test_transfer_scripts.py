"""The scripted answers that all SDKs are given."""

import json
import time
from collections import Counter
from typing import Any

import pytest
from conftest import ROOT
from test_outcomes import gateway_url

from tollgate import (
    Client,
    Index,
    InDoubt,
    Refused,
    Rejected,
    RequestError,
    SecretKey,
    SignedPayment,
    Transfers,
)

FILE = json.loads((ROOT / "sdk/transfer-scripts.json").read_text())
PAYEES = [(it["address"], int(it["amount"])) for it in FILE["payees"]]


def scripts() -> Any:
    text = json.dumps(FILE["scripts"])
    for name, value in FILE["names"].items():
        text = text.replace(json.dumps(name), json.dumps(value))
    return json.loads(text)


class Mock:
    """It is both the index and the nodes."""

    def __init__(self, script: dict[str, Any]) -> None:
        self.script = script
        self.asked: list[Any] = []
        self.sent: Counter[str] = Counter()

    def respond(self, request: Any) -> tuple[int, Any]:
        match request:
            case {"transfers": [item]}:
                self.asked.append(item)
                return 200, {"results": [self.script["index"][: len(self.asked)][-1]]}
            case {"payments": payments}:
                return 200, {"outcomes": list(map(self.outcome, payments))}
            case {"encoded": _}:
                outcome = self.outcome(request)
                status = {"accepted": 200, "rejected": 422, "retry": 503}[outcome["status"]]
                return status, outcome if status == 200 else outcome["error"]
        return 200, {"id": "00" * 16, "ledger": "00" * 16, "issuer": "11" * 32, "time": int(time.time())}

    def outcome(self, submission: Any) -> dict[str, Any]:
        paid = SignedPayment.decode(bytes.fromhex(submission["encoded"])).id
        self.sent[paid] += 1
        status, _, code = self.script["nodes"].get(paid, ["accepted"])[: self.sent[paid]][-1].partition(" ")
        error = {"code": code, "message": code, "retry": status == "retry", "retry_after_ms": 50}
        return {"id": paid, "status": status, "error": error}


def play(script: dict[str, Any], client_deadline_s: float) -> tuple[Mock, list[str], Exception | None]:
    mock, deadline_s = Mock(script), 6 if script["outcome"] == ["in_doubt"] else 60
    with (
        gateway_url(mock.respond) as url,
        Client(url, token="", deadline_s=client_deadline_s) as client,
        Index(url, token="") as index,
    ):
        try:
            transfers = Transfers(client, index, deadline_s=deadline_s)
            return mock, ["paid", *transfers.payout(SecretKey(b"\1" * 32), PAYEES, key="june")], None
        except Refused as error:
            return mock, ["refused", error.code, str(error.payees_paid)], error
        except (InDoubt, Rejected, RequestError) as error:
            kind = "wrong_body" if "not signed" in str(error) else "other"
            return mock, [{InDoubt: "in_doubt", Rejected: "rejected"}.get(type(error), kind)], error


@pytest.mark.parametrize("script", scripts(), ids=lambda script: script["name"])
def test_a_call_ends_as_its_script_says(script: dict[str, Any]) -> None:
    # A submission ends in doubt before the call does, so the index is asked again.
    mock, outcome, error = play(script, client_deadline_s=2)
    assert (outcome, sorted(mock.sent)) == (script["outcome"], sorted(script["sent"])), error
    assert script.get("says", "") in str(error)
    assert mock.asked[-1].get("after") == script.get("after")


@pytest.mark.parametrize("script", [it for it in scripts() if it.get("says") == "frozen"])
def test_a_frozen_payer_gets_that_code_at_the_deadline_of_the_call(script: dict[str, Any]) -> None:
    began = time.monotonic()
    _, _, error = play(script, client_deadline_s=120)
    assert isinstance(error, InDoubt)
    assert error.code == "frozen"
    assert time.monotonic() - began < 60
