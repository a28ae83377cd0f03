# Takes about 45 s.
# May not show: it depends on timing.
"""Two teams cannot reach each other. A third team, the witnesses and the clients reach both, so every shard has its majority.

A client sends one payment, with its input on the first team and its home on the second, and leaves. `control` leaves the cut out.
Needs nft. Each node runs under a group ID of its own, by which its packets are told apart.
"""

from labs.load import *


class Grouped(Cluster):
    def start(self, *names):
        for it in names:
            log = open(it + ".log", "a")
            group = 5000 + int(it[1:]) if it[0] == "m" else 0
            self.procs[it] = sp.Popen(
                [self.exe, "node", "-c", f"{DIR}/c/{it}/node.toml"], stdout=log, stderr=log, group=group
            )
            PROCS.append(self.procs[it])


c = Grouped(nodes=9)
s = c.settle()
number_of = {it["id"]: int(it["name"][1:]) for it in s["nodes"]}
as_team = lambda shard: tuple(
    sorted(number_of[it] if it in number_of else int(it[1:]) for it in shard["voters"])
)
team_of = lambda id: next(
    as_team(it)
    for it in s["shards"]
    if it["range"]["first"] <= int.from_bytes(id[:4], "big") <= it["range"]["last"]
)
third = as_team(s["directory"])
first, second = sorted({as_team(it) for it in s["shards"]} - {third})
at = lambda team, ins, outs: next(p for p in (make(ins, outs) for _ in range(999)) if team_of(p.id) == team)
coin, other = c.accept([at(first, [], [(ME, 9)] * 2)])
(far,) = c.accept([at(second, [], [(ME, 9)])])
if not CONTROL:
    ports = lambda team, base: "{" + ",".join(str(base + n) for n in team) + "}"
    rules = "".join(
        f"meta skgid {ports(a, 5000)} tcp dport {ports(b, 8400)} drop;"
        for a, b in ((first, second), (second, first))
    )
    sp.run(
        ["nft", "-f", "-"],
        input="table inet t { chain out { type filter hook output priority 0; " + rules + " }; }\n",
        text=True,
        check=True,
    )
began, leaver = now(), Stream(c, first[0])
leaver.ask(
    [at(second, [coin], [(ME, 9)]) if not CONTROL else at(second, [coin, (far[0], 5, ME, 1)], [(ME, 10)])]
)
time.sleep(1)
leaver.close()
time.sleep(4)
# Both shards work, and the third team can spend from one to the other.
sound = [c.submit(third[0], at(second, [other], [(ME, 9)])), c.submit(third[0], at(first, [far], [(ME, 9)]))]
say("payments between the two teams, by way of the third:", sound)
if sound != ["accepted"] * 2:
    end(2)
spend, answers = move([coin], follow=True), []
while now() < began + 30 and "accepted" not in answers and "spent_or_missing" not in answers:
    answers.append(c.submit(third[0], spend))
say(count(answers), "by", round(now() - began, 1), "s")
verdict(
    answers[-1] == "input_held", "a claim was still held after 30 s, though both its shards had a majority"
)
