# Python called a body of 200 MB unavailable and in doubt

- **Found by:** an independent test of the clients
- **How it showed:** `send_body` tried until its timeout, and then raised 503 with `is_in_doubt`. No node could have taken that body.
- **Cause:** A node reads at most 128 MiB of a body that it has refused, and then hangs up. The client was still writing, and never read the 413.
- **Fix:** The client refuses a body of over 16 MiB itself, with the node's status and code.
- **Test:** `test_a_body_that_no_node_would_read_to_its_end_is_too_large_and_not_in_doubt`
- **Cost:** The limit is now stated in the client too.
