# A second TLS hello, or the rest of a split one, was not paced

**Found by:** a review of the gateway.

**How it showed:** Only in a unit test. A caller without a token could use its turn for a cheap hello, and have the costly one served at once.

**Cause:** The limiter left a connection after its first bytes.

**Fix:** It follows the connection's records (`TlsRecordScanner`), and every part of a handshake record waits for a turn.

**Test:** `TlsHandshakeLimiterTest.aSecondHelloWaitsForItsTurnToo` and `theRestOfASplitHelloWaitsAndEncryptedDataDoesNot`.

**Cost:** A handshake of TLS 1.2 takes two turns.
