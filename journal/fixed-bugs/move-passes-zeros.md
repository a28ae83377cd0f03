# `move-archive` passed a copy that was filled with zeros

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_move_is_refused_while_only_the_old_stores_have_a_file_sound`.
- **Cost:** For each store that it leaves, the command reads one copy of the whole archive, 16 files at a time, while the nodes are stopped.

A reviewer (a model) suspected it. The command read a copy only if its size differed, and a copy that is interrupted after its space was allocated has the right size. The operator could then throw away the only sound files.

Each file must now be sound in some new store, unless the old store's own copy is damaged too. The second check, after the old stores are closed, looks only for late writes, and still goes by sizes.
