# A webhook that answered 2xx with a slow or misdeclared body got one alert for ever

**Found by:** an independent test of alerts.

**How it showed:** A receiver answered 204 with a `Content-Length`, or 200 with a body that never ended. It got the first alert again and again, and never the second.

**Cause:** The sender took the status from the finished exchange, body included.

**Fix:** It takes the status from the reply's head, and gives the body 100 ms. The JDK's client never shows the head of a 204 that declares a body, so that failure is known by its message.

**Test:** `HttpWebhookSenderTest`.
