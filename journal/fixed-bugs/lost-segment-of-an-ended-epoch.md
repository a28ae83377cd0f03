# A segment of an ended epoch that every store had lost raised no alarm

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `the_scrub_reports_any_segment_of_an_ended_epoch_that_every_store_has_lost_until_it_is_back`
- **Cost:** Two more reads for each old stream in each pass of the scrub.

## How it showed

An independent tester of the operator's tools (a model) deleted one after an upgrade. The feed stopped there, with no alarm.

## The cause

The scrub read only what was listed, and a shard's walk covers only the present epoch.

## The fix

In an ended epoch, the origin and each segment make the next segment due, up to the end that the next `epoch.json` or the closing watermark gives. If 1.0.0 ended the epoch, and a stream's watermark is lost from every store too, the scrub cannot know that end.
