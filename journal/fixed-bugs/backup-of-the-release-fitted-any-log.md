# A backup of 1.0.0's SQLite file was opened under the upgraded file's log

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_backup_of_the_release_is_not_opened_under_the_log_of_its_upgraded_file`.
- **Cost:** One checkpoint at the first start.

Six of 40 owners got a balance of 0 for 446. A log fits a file if it goes on from the file's count of commits, and every file of 1.0.0 has a count of 0. The first start now moves its first commit into the file, and empties the log.
