# A pile of requests for the status holds up the controller

- **Found by:** a study of overload, which suspected it from the code. The simulation then showed it.
- **How it showed:** 32 simulated nodes that pay for each message got 22,000 such requests within a second, and replied that the controller was out of reach.
- **Cause:** each request made the active controller build and send the whole status, on the loop that commits watermarks. Only the gateways' 1,024 permits each limited them.
- **Fix:** a node's clients share one read at a time (`node.StatusReader`). Each still gets a status that was read after it asked.
- **Checked:** 18,000 clients got 9,500 replies a second from 32 nodes on 13 cores, and no role moved. They filled the cores, so analysts waited 1.3 s at the median, and some requests over 10 s.
- **Cost:** a request may wait for the read before it, and for a rest as long as that took. Without a controller, the reply comes after up to 3 s instead of 2.
- **Test:** `PileOfQuestionsTest.aPileOfRequestsForTheStatusDoesNotHoldUpTheController`.
