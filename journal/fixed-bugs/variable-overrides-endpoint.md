# A variable could send both stores to one server

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `an_endpoint_in_the_settings_wins_over_every_variable`, and `init_refuses_one_store_under_two_names`.
- **Cost:** None.

`object_store` keeps `AWS_ENDPOINT_URL_S3` apart from `endpoint`, and prefers it. So a mirror went to the first store's server, whatever its settings said. A setting now takes the key that wins.

Reading showed a second case. Options were merged by spelling, so `endpoint` in `archive_options` beat `aws_endpoint` in `archive_mirror_options`. They are now merged by meaning.
`init` also writes a probe to each store and looks for it in the others, since no comparison of names can see through a link or a second host name.
