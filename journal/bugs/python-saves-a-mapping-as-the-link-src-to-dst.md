# Python saved every mapping that is no `dict` as the link `src` to `dst`

**Found by:** an independent test of the senders.

**How it showed:** 100 rows from `MappingProxyType` became 100 links between two names that nobody meant. Rows from
`iterrows()` were read by position.

**Cause:** Whatever was no `dict` was unpacked as a pair, which for a mapping gives its keys.

**Fix:** Whatever has named fields is read by those names, and so is a frame's index. A string is refused.

**Test:** `test_links_are_read_by_the_names_of_their_fields`.
