# The console's charts

Subject: Operations

- **Decision:** The node draws the charts as SVG with `plotters`, from samples that the page keeps and posts to it.
- **Status:** In use.
- **Key figure:** No new third-party crate, since `bench` already draws with `plotters`. It costs two more requests each time the page refreshes.
- **What lost:** Our own drawing on a canvas, and a JavaScript chart library.

We drew axes, ticks and lines by hand, for no measured gain. A JavaScript library is the usual answer, but the
console must work offline and we keep no copies of other projects in the tree, so we did not try one.

The result is not shorter: the canvas code had 69 lines, and the page and the node now have more between them. What
we gain is that scales and ticks are the library's, and that the drawing has unit tests. The route is for admins
only, and its body is limited to 64 KiB, which bounds the work of one request.
