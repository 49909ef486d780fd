# A whole logon of ECS was replaced by its `event.original`

**Found by:** an independent test of the senders.

**How it showed:** Four of five logons got 201 and gave no link. Version 0.3.0 saved them.

**Cause:** Only `user.name` and `user.email` showed that a logon had been parsed, though the format reads more fields.

**Fix:** In an event of authentication, every name, email and id of a user does. In other events they do not, as a shipper's wrapper may name its own user.

**Test:** `AgentEventsTest.aWholeLogonIsNotReplacedByItsOriginal`.
