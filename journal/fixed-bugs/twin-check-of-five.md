# The simulator's check of twins accused a voter that a rejoin may do without

Subject: Testing

- **Outcome:** Fixed.
- **Test:** The attack `twin-beside-silent-voter`, and `a_fifth_voter_that_rejoins_on_its_backlog_cannot_know_of_a_stand_in`.
- **Cost:** None. The fault was in the check, and the nodes are unchanged.

## How it showed

At 9f590ff3, seed 9105899 reported that a voter had counted a start of another, although a later one had counted. No client got a wrong answer.

## The cause

One of five replicas hung, and its stand-in rejoined on the answers of three others, while the fifth was cut off. The hung process then woke beside that fifth, which had never heard of the stand-in.
The check dates from when a rejoin needed every voter, and [that rule has changed](restart-stall-of-five.md).

The two are no quorum. Any third voter knows of the stand-in, so it refuses the woken process, and its envelopes make the fifth forget that process's votes, acknowledgements and confirmations.

## Changed tests

The check already excused a process whose own stand-in had answered in its place, for the same reason. It now also excuses a voter that was silent, if the voters that answered were a majority of the
group's true membership by themselves. With three or four voters that can happen only during a move, so at other times those groups are checked as before.

The new attack takes the worst case: the silent voter is the old leader, and is asked about a payment that it lacks. It failed the old check in 30 seeds of 30, and passes 300 with the new one.
With `keep-twins-support` planted it gives a wrong answer in 1 seed of 20, as `two-twins` does in 2. With `trust-twins` planted the new check fails it in all 20. The other planted bugs
about twins, and `rejoin-on-majority`, are still caught by their attacks.

## A second false alarm

At 127ca913, seed 9114727 failed with the same message. The fifth voter was paused at 99 ms, before it had rejoined. The stand-in began at 1,978 ms, and rejoined without it. At 7,047 ms the voter resumed, and took its backlog in order.
It rejoined on an answer that had been sent at 244 ms, and then counted a request for a pre-vote that the hung process had sent at 800 ms.

No node can tell that run from one in which the voter rejoins at 244 ms and is paused afterwards, which the check excuses. The check had dated the rejoin by when the voter ran. It now also excuses a silent voter
if every message that its process had taken by its rejoin had arrived before the stand-in rejoined. A voter that had taken any later message is judged as before, even if that message told it nothing, so a rarer false alarm remains possible.

The seed takes the same course and now passes. Unit tests show the excuse, and that it covers neither a later message nor a group of four. The eight planted bugs that have an attack with twins are still caught, as is `rejoin-on-majority`.

## Review

An independent reviewer read the change, and agrees that the old check was wrong: it demanded that a voter know of a start which nobody had told it of. The new excuse is judged by the true membership and not by the code under test,
and it does not cover a rejoin in which the replica itself makes up the majority. The entry had said that it never applies to three voters. It does when a learner rejoins, or a voter of a joint membership, as the nodes' own rule may.

The new check is looser than it need be in one way. Like the older excuse, this one does not lapse once the silent voter has heard of the later start. A fault there is still caught in groups of three, and by the checks of answers.

A second reviewer judged the change for the second false alarm by reading, ran nothing, and accepts it. No seed, limit, timing or workload has changed, and a backlog is fed in the same order. The check now passes more runs, but only where
the stand-in had a majority without the voter, and the voter had taken no message that arrived after the stand-in rejoined. The earlier check was wrong to demand that such a voter know. The excuse for a voter that a stand-in answered for is no wider.
The new excuse does not ask whether the voter was paused, and it does not lapse either.

## The excuses now lapse

A replica now records each start that an envelope names and its table lacks. Once a process has been told of the stand-in, with the generation that it rejoined with, no excuse covers that process.
Two unit tests show the lapse, and that an earlier generation does not cause it.

To try it, we made replicas learn only the sender's own start from an envelope. With the old check, 11 of 20 seeds of `twin-beside-silent-voter` failed, and 10 of `two-twins`. With the new one, all 20 of each fail.
Without that change, 60 seeds of each of those attacks pass, as do 300 random runs with twins.
