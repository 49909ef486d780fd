# `nodes replace` in a cluster of one leaves a cluster of two

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** The command added the new node, and was then refused the drain of the old one. Neither could be removed, and a cluster of two stops if either node does.

**Cause.** Only the second step checked that three nodes would be left.

**Fix.** The command checks that before the first step.

**Test.** `NodesCommandTest`.
