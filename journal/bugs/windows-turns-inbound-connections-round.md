# Inbound RDP and WinRM were saved from the server to the client

**Found by:** an independent test of the sources and senders.

**How it showed:** Their kinds had the client's port.

**Cause:** Only a source port below 1024 showed that the source was the server.

**Fix:** So does one below 32768 beside one from there on, and NFS is excepted. This is still a guess: a client behind NAT with a low port, which calls a port from 32768 on, is now turned round. Groups are right either way.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
