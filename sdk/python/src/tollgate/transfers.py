"""Moving money between owners, once for each key.

The index fixes one body for each key, and two copies of a body are one payment. So this only asks, checks, signs and
submits. It keeps no state between calls, and may be stopped at any point.

Within a call, the index is not believed that a body has failed. If it offers another for the same payee, or calls that
payee unpaid, the call submits its own body again, until the nodes reject it.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass

from ._orders import Order
from ._transport import Json, TryError
from .client import Client
from .errors import InDoubt, Refused, Rejected, RequestError, TollgateError, Unavailable
from .index import Index
from .keys import Ledger, Signer
from .payment import SignedPayment
from .policy import Policy

# After these, the index makes another body once it has heard so too.
_LOST_A_RACE = ("spent_or_missing", "expired", "maybe_lost")
_AFTER_A_RACE_S = 0.25


class Account:
    """An owner that is a policy, with keys that meet it."""

    def __init__(self, policy: Policy, *signers: Signer) -> None:
        self.policy, self.signers, self.address = policy, signers, policy.address


@dataclass(frozen=True)
class _Body:
    signed: SignedPayment
    payees: range


class _Call:
    """What one call has done and heard."""

    def __init__(self, patience_s: float) -> None:
        self._patience_s, self.deadline = patience_s, time.monotonic() + patience_s
        self._accepted: set[str] = set()
        self.live: dict[str, _Body] = {}
        """The bodies that it has signed, and that no node has rejected."""
        self.after: str | None = None
        self.reason = "no body was accepted"
        self.failure: Unavailable | None = None
        self._deferral: TryError | InDoubt | None = None

    def paying(self, payees: range) -> list[_Body]:
        return [
            it
            for it in self.live.values()
            if max(it.payees.start, payees.start) < min(it.payees.stop, payees.stop)
        ]

    def note(self, body: _Body, failure: TollgateError | None) -> bool:
        """Returns whether that is progress. Raises a failure that ends the call."""
        match failure:
            case None if body.signed.id not in self._accepted:
                self._accepted.add(body.signed.id)
                self.reason = "the index has yet to hear of an accepted payment"
                self.deadline, self._deferral = time.monotonic() + self._patience_s, None
                return True
            case Rejected(code=code) if code in _LOST_A_RACE:
                del self.live[body.signed.id]
                self.reason = str(failure)
                if isinstance(failure.__cause__, TryError):
                    self._deferral = failure.__cause__
            case InDoubt():
                self.reason = str(failure)
                self._deferral = failure if failure.code else self._deferral
            case TollgateError():
                raise failure
        return False

    def pause(self, pause_s: float) -> None:
        time.sleep(max(0, min(pause_s, self.deadline - time.monotonic())))

    def in_doubt(self) -> InDoubt:
        why = f"{self.failure}; before that: {self.reason}" if self.failure else self.reason
        if self._deferral:
            why += f"; a node last said: {self._deferral.code}"
        cause = self._deferral or self.failure
        return InDoubt(f"repeat the transfer with the same key: {why}", cause.code if cause else None)


class Transfers:
    """Any number of threads and servers may repeat a call with its key, and it pays once.

    A call returns once the payment is final. After `Refused`, the first `payees_paid` payees have their money, and
    nobody else. After any other error, or a crash, repeat the call with the same key. It raises `InDoubt` after
    `deadline_s` without progress.

    A key is text of up to 255 bytes, and belongs to the payer. The index's token needs the scopes `pay` and `feed`.
    """

    def __init__(
        self, client: Client | None = None, index: Index | None = None, *, deadline_s: float = 60
    ) -> None:
        self.client, self.index, self._deadline_s = client or Client(), index or Index(), deadline_s
        self._checked: Ledger | None = None

    def transfer(
        self,
        payer: Signer | Account,
        to: str,
        amount: int,
        *,
        key: str,
        asset: str = "",
        reference: bytes = b"",
    ) -> str:
        """Pays an address, and returns the payment's ID."""
        return self.payout(payer, [(to, amount)], key=key, asset=asset, reference=reference)[0]

    def payout(
        self,
        payer: Signer | Account,
        payees: Iterable[tuple[str, int]],
        *,
        key: str,
        asset: str = "",
        reference: bytes = b"",
    ) -> list[str]:
        """Pays each of up to 100,000 addresses its amount. Returns one ID for each 1,000, in order."""
        account = _account(payer)
        return self._carry_out(account, Order.of_payout(account.address, list(payees), key, asset, reference))

    def refund(
        self,
        payer: Signer | Account,
        sale: str,
        amount: int | None = None,
        *,
        key: str,
        to: str | None = None,
        asset: str = "",
    ) -> str:
        """Pays back `amount` of the payment `sale`, or else all that is left. Its refunds never exceed it.

        It goes to `to`, or else to the sale's payer, which must then be one plain key.
        """
        account = _account(payer)
        return self._carry_out(account, Order.of_refund(account.address, sale, amount, to, key, asset))[0]

    def _carry_out(self, account: Account, order: Order) -> list[str]:
        call = _Call(self._deadline_s)
        while time.monotonic() < call.deadline:
            try:
                ledger = self._ledger(call.deadline)
                result, call.failure = self.index._ask_about(order, call.after, call.deadline), None
            except Unavailable as failure:
                call.failure = failure
                call.pause(_AFTER_A_RACE_S)
                continue
            call.after = result.get("after", call.after)
            if result["state"] == "paid":
                return list(result["payments"])
            if result["state"] == "wait":
                call.reason = result["reason"]
                call.pause(result["retry_after_ms"] / 1000)
                continue
            bodies, has_advanced = _to_submit(call, result, order, account, ledger), False
            failures = self.client._submit_until([it.signed for it in bodies], call.deadline)
            for body, failed in zip(bodies, failures, strict=True):
                if not failed and len(body.payees) == len(order.payees):
                    return [body.signed.id]
                has_advanced |= call.note(body, failed)
            if not has_advanced:
                call.pause(_AFTER_A_RACE_S)
        raise call.in_doubt()

    def _ledger(self, deadline: float) -> Ledger:
        if not self._checked:
            ledger = self.client._ask_for_ledger(deadline - time.monotonic())
            if (indexed := self.index._ask_for_ledger_id(deadline - time.monotonic())) != ledger.id:
                raise RequestError(f"the index is of another ledger, {indexed}")
            self._checked = ledger
        return self._checked


def _to_submit(call: _Call, result: Json, order: Order, account: Account, ledger: Ledger) -> list[_Body]:
    """For an answer that is `sign` or `refused`."""
    if result["state"] == "refused":
        if denied := call.paying(range(result["payees_paid"], len(order.payees))):
            return denied
        raise Refused(result["error"]["code"], result["error"]["message"], result["payees_paid"])
    bodies: dict[str, _Body] = {}
    for offer, payment in zip(result["bodies"], order.check_all(result["bodies"]), strict=True):
        payees = range(offer["first"], offer["first"] + offer["count"])
        chosen = call.paying(payees) or [
            _Body(payment.sign(ledger, *account.signers, policies=[account.policy]), payees)
        ]
        bodies |= {it.signed.id: it for it in chosen}
    call.live |= bodies
    return list(bodies.values())


def _account(payer: Signer | Account) -> Account:
    return payer if isinstance(payer, Account) else Account(Policy.parse(payer.key_name), payer)
