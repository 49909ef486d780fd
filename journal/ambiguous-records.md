# Records that their bytes do not settle

These known faults of reading were weighed again. Unless a row says so, its fix was reasoned about and not built.

| Fault | The fix that was weighed | Why it is not in |
|---|---|---|
| An account without a realm joins all its machines, unless it is on the list of local ones | Give every such account its machine | A directory's user has no realm in Unix logs either. Each would split into one account for each machine, and the movement between machines would vanish. It needs a fact that the sender states. |
| A machine that logs only its short name is one host at all sites | Put the site into short names | It renames most hosts of every site, and lists of assets have no site for a name. |
| A subnet's broadcast address joins machines | Treat every address that ends in `.255` as one | In a larger subnet that is a machine, whose links would be cut apart. It needs the subnets. |
| `CORP\ann` of two domains is one account without a SID or a stated realm | Wait for a realm once two known realms share the label | The first domain's senders would stop whenever a stranger's mail address such as `corp.example.net` is seen. |
| A table's `dst_host` gives `host:` for a web domain | Give `domain:` to names outside the known realms | A name would change when its realm is first seen. |
| A title of two words in an edge list becomes a link | Refuse the batch | A batch may begin anywhere in its file. The reply warns, and now the status does for a shipper. |
| `send` saves half a last line if its unseen writer pauses | Never send a line without its end | Many finished files end so, and would lose their last link. |
| A document with an `_id` counts twice beside other neighbours | Remember ids | That is a table with an entry for each document, where there is one for each producer. |
| A link from the future outlives aging | Age by arrival | A log that is sent late would outlive its age instead. The status now shows the warning that agents never saw. |
| Good events inside a broken span of over 1 MiB are skipped with it | Give the collector 400 | Its sender would drop the whole request. The status now shows the span. |
| A damaged row waits like one of another layout | Skip a lone row | A quiet log sends its good rows alone too, and those would be lost. |
