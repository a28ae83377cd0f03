# With five replicas and a zone down, a lossy node kept leading

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `voters_that_are_down_make_nobody_with_one_bad_partner_complain`, in the mesh.
- **Cost:** None. With three replicas the rule is the same as before.

An independent tester of our fixes (a model) killed two of five nodes, and dropped 15% of a third one's packets. That node kept its shards, and some payments took over 10 s.

[An earlier fix](two-lossy-nodes-keep-leading.md) caused it. A node complained unless its good links gave it a majority. With two voters down that takes both other links, so the sound nodes complained too, and excused the lossy one.

A node now weighs its good links against its bad ones, and voters that are silent count for neither. In one run of the tester's script, the lossy node led nothing after 12 s, and the longest wait was 2.7 s.
