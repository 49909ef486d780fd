# Accounts whose realms share their first label, and equal private addresses at two sites, become one entity

**Superseded:** Version 0.3 fixes this with [a table of realms, and sites](../realms-and-sites.md).

**Found by:** a review of the log formats. It is open, and no rule on a record alone can fix it.

**How it shows:** `ann/CORP.ONE.EXAMPLE` and `ann/CORP.TWO.EXAMPLE` are both `account:ann@corp`, and `10.0.0.1` in Oslo
is `10.0.0.1` in Lima. So unrelated groups join.

**Proof:** A name must follow from its record alone, since any node may read it and a retry must give the same links.
NTLM logs say `CORP\ann` where Kerberos logs say `ann/CORP.ONE.EXAMPLE`, and these are one account, as in the real logs
that were read. The same holds for `CORP.TWO.EXAMPLE`. A rule that keeps both pairs together joins all three.
Likewise, two sensors that report `10.0.0.1` write the same records whether they are at one site or at two. A sensor's name
in the entity would split every host that two sensors see, or that is in both a DNS and a connection log.

**What existing options give:** `sensor=` and `tag=` label links, but do not change names. Keeping whole only realms of
three labels or more would split `CORP.EXAMPLE.COM` from `CORP`, which is the usual case. So only the operator can say what
belongs together: by names of their own in the `links` format, or by a cluster for each site. A parameter for the site
would be a new feature, and would split new links from those already saved.

**Test:** Both cases of `LookAlikeEntitiesTest` are expected to fail.
