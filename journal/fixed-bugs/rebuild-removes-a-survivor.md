# `node rebuild` amid a move removed one of two survivors

Subject: Restores and audits

- **Outcome:** Fixed once the cluster uses format 26.
- **Test:** `a_move_whose_newcomer_is_lost_removes_neither_survivor`.
- **Cost:** None.

A reviewer (a model) found it by reading. A rebuild [undid a move](rebuild-amid-a-move.md) only if every new voter was lost. With one of them left, it finished the move, and so traded a sound replica for the lost newcomer. The shard then had one copy, and took no request until it had another.

A move is now undone whenever its newcomer is lost and the leaving voter is not. If the other survivor had already stored the move's last entry, the move still ends, and that survivor goes on with every entry.
