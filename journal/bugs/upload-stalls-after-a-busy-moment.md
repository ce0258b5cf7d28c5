# A few uploads stall for about 5 s after a worker has been busy

Status: fixed

The store's benchmark found it, with 64 phones that upload without a pause to one backend with a folder. In two runs of eight, one and five photos stopped part of the way, and went on about 5 s later. Every photo got its receipt.

**Cause.** A client that hears of load holds its upload until it gets a turn or better news. If the load passed before the application marked the stream as an upload, the worker took it to be running on its head start,
and sent neither. The client's next ping, 5 s later, brought the news. This was found by reading, and matches the benchmark's signs, but that run was not traced.

**Fix.** An upload gets a turn whenever the last LOAD frame that its session sent told of load.

**Test.** `an_upload_goes_on_though_the_load_that_stopped_it_passed_before_it_was_marked`, which fails without the fix.
