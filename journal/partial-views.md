# Views that hold a few pages

## The problem

Pages come with proofs only at a checkpoint, which in a hot group is thousands of entries behind the reader. Showing such a page as it came
would revive every post retracted since. It must first be brought to the view's own number, and a page has to open in 150 ms.

## Options

**Ask the log** for the entries between the checkpoint and the view, each time. **Keep a tail** of the entries that touched a page which the
view did not hold; the others can never be needed, unless a page is evicted, which raises the tail's floor.

Opening 50 old posts, 4,000 entries after the checkpoint (`experiments/client/tail-or-log.patch`, against the tests' host in memory):

| | Bytes received |
|---|---|
| From the tail | 32,025 |
| From the log | 687,960, and at least one more round trip |

We use the tail. Something has to cover a view that was just placed or restored, or has just opened a channel, and waiting for the next
checkpoint would stall exactly the moment at which someone looks. That was the log at first. Such a view now takes the page as of the head,
signed by the host (see `worst-day.md`), and shows it once its frames have reached that number.

## What a view can check

A checkpoint arrives after the frames have passed its number. For the log's root the view keeps the leaves since the last checkpoint, 32 bytes
each. Pages cannot be rolled back like that, so it compares only pages that have not changed since the checkpoint, eight at a time, every 15 to
30 s. A page that changes all the time, such as a busy channel's count, is compared only once it goes quiet.

After drift the view could restart from the checkpoint that it has just failed, but its number would fall. It drops what it holds and starts
again at the head, once that is at or past its number. Only signed pages of a later epoch lower it; a probe's answer is not signed.

## Do the tests have teeth?

Each of these planted bugs failed at least one test in `crates/hearth-client/tests`: no tail is kept; eviction does not raise the floor; a
change of filter does not raise it; a page from a checkpoint ahead of the view is shown at once; a view is fresh one entry short of the head;
the overlap of two frames is applied twice.
