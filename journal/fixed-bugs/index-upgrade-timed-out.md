# An index of 1.0.0 with very many webhooks could not be upgraded

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `the_tables_of_the_release_are_upgraded_however_long_that_takes`.
- **Cost:** The first start waits for the upgrade of every database that answers.

With 2 million webhooks, every start ended after 10 s with "it does not answer". The upgrade is one transaction, and had the time limit of a look at the database. It now goes on for as long as the server works on it.
