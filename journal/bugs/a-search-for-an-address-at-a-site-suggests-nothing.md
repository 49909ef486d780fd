# A search for an address at a site found nothing, and suggested nothing

- **Found by:** an independent test of exports and feeds.
- **How it showed:** `search 10.0.7.7` said "0 names", though `host:oslo/10.0.7.7` was stored.
- **Cause:** The search did not ask for the suggestions that every other question gives.
- **Fix:** The command and Python's `search` give them when nothing is found.
- **Test:** `ExportAllIT.aSearchForAnAddressNamesItsHostsAtSites`, and `test_a_log_is_sent_with_a_site_and_its_hosts_are_suggested`.
