# Takes about 8 s.
"""An SDK asks a signer only for signatures that the payment can use. A treasury's policy lets a cold key spend only after a year.
Both signers are given, and the cold one's HSM is switched off. In the control, the policy does not name the cold key."""

from tollgate import Account, Policy, Transfers

from labs.wallets import *

c = Cluster().init().start()
c.index()
hot, asked = new_key(), []


class Cold:
    key_name = new_key().address

    def sign_message(self, message):
        asked.append(message)
        raise OSError("the HSM is switched off")


policy = Policy.parse(
    f"any({hot.address}, all({new_key().address if CONTROL else Cold.key_name}, after({int(time.time()) + 365 * 86400})))"
)
mint([(policy.address, 100)])
try:
    say("paid by", Transfers().transfer(Account(policy, hot, Cold()), new_key().address, 10, key="rent"))
except OSError as error:
    say("the transfer fails:", error)
verdict(asked, "a signer is asked for a signature that cannot count")
