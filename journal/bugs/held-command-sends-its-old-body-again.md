# A held command sent its old body again, and undid a newer change

**Found by:** an independent test of the clients.

**How it showed:** A proxy held `token limit --rate`, while another admin forbade tags. The first command then allowed them again. `tag known --add` brought a removed tag back.

**Cause:** The body was made from a read before the revision was read. After a 412 the client read a new revision, and sent the same body.

**Fix:** Such a body is made anew after each read of the revision.

**Test:** `RingstreamTest.aChangeThatStartsOverIsMadeFromWhatIsThereNow`.
