# Signed tokens are built, and not yet offered

Subject: Tokens and security

- **Decision:** Tokens that a registered key signs stay out of the tree until somebody who did not write them has tried to break them.
- **Status:** The whole feature is b7c9df73, with its own entry, tests and manual. `git cherry-pick` brings it back.
- **Key figure:** A new token takes 35 to 55 µs to check, and a remembered one 0.9 to 1.8.
- **What lost:** Offering them at once. They change who may pay and read, and no fault test or flood of forgeries has used them.
