# A webhook whose 2xx reply had a malformed header got one alert for ever

**Found by:** an independent test of the fixes.

**How it showed:** A receiver answered 200 with a space in a header's name, or 204 with a `Content-Length` that was no number. It never got the second alert.

**Cause:** The JDK's `HttpClient` fails such a reply without showing its status.

**Fix:** The sender uses `HttpURLConnection`, which does not check headers. That also ends the need to know a 204 by an exception's message.

**Test:** `HttpWebhookSenderTest`.

**Cost:** A post takes a thread while it lasts, which is one for each watch at most.
