# A shared short realm and an unstated site join strangers

**Found by:** an independent test of names.

**How it showed:** `CORP\ann` of two domains was one account, `10.0.0.5` of two tokens one host, and the title `Sales network` a link.

**Cause:** Names used neither the computer's domain nor the token. A title was doubted only if the links below it had times or tabs.

**Fix:** A short realm now means the domain of the computer that logged it, if that begins with it and no admin has said otherwise.
Titles ([why](follow-of-an-edge-list-is-stuck-at-a-line-of-host-names.md)) and sites have only a warning, which is no fix.

**Test:** `NamesInLogsTest`, of which two tests are expected to fail, `UnstatedSitesTest`, and `EdgeListFormatTest.aTitleAboveOnlyAddressesIsNoLink`, which is expected to fail.

**What remains:**

- Two tokens without a site still share private addresses. Two sensors in one network send the same requests as two in separate ones, so no default is right for both.
  Taking the token for the site would split every host that a firewall and Zeek both see. Refusing such logs would lose them, since shippers drop what is refused.
- A record whose computer has no DNS domain, or one that begins otherwise, still goes by the table. The domain's id could tell, but only if the table stored it: an id in the name would split the account from logs that have none.

**Cost:** If `corp.two.example` calls itself `TWO` and trusts another `CORP`, an admin must run `realm set corp.two.example two`.
