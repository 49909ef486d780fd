# Flow rows with 14 columns in another order were misread

**Found by:** an independent test of the sources.

**How it showed:** In each request after the one with its header, such a row was read by the default columns.

**Cause:** A header holds only within its request, and rows were checked only by their number of columns.

**Fix:** A row without a header must have in each column what AWS writes there by default: version 2, addresses, ports, a protocol up to 255, times and so on. Otherwise it is unreadable.
Remembering headers would not do, since the next request may reach another node, or come first.

**Test:** `VendorLayoutsTest.aFlowRowWithOtherColumnsNeedsItsHeader`.

**What remains:** A layout that only swaps columns whose values look alike, such as the two ports, writes the same bytes as another flow in the default layout. Its link joins the right hosts, but may have the wrong direction or kind.
