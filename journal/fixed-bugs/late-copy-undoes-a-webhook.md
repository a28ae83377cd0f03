# A late copy of a request deleted a confirmed webhook, or gave it a secret that nobody knew

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `late_copies_of_the_sdks_requests_undo_nothing`, and one in each of the other SDKs.
- **Cost:** An SDK makes two requests for each change, and changes for one owner at the same time take turns.

## How it showed

An independent tester of what the code assumes of disks and databases (a model) found it. One of two processes of the index paused for a second. The SDK moved to the other and succeeded, and the first request ran afterwards. Up to 6 of 10 shops could verify no delivery, or had no webhook.

## The cause

Setting and deleting are safe to repeat only in order, and nothing kept the order.

## The fix

Each owner has a revision, which every request to change its webhooks raises. All four SDKs read it and name it, in each try, and the index refuses one that has been overtaken. Having the SDK draw the secret would have mended only the first case. A request that names no revision [has rules of its own](late-copy-without-a-revision.md).
