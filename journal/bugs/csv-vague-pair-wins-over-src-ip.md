# The titles `from` and `to` won over titles of addresses

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** An independent test of the clients.

**How it showed:** With the header `from,to,client_ip,dest_ip`, links were made from the first two columns.

**Cause:** Any matching pair of titles was taken before single titles were looked at.

**Fix:** A pair with no ending, or with `name`, counts only if the header does not name both hosts otherwise.

**Test:** `NoWrongLinksTest.addressesWinOverFromAndTo`
