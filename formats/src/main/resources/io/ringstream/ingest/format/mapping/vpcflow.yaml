# AWS VPC flow logs as text. Rows that follow no header must begin with the default columns.
input: words
columns: [version, account_id, interface_id, srcaddr, dstaddr, srcport, dstport, protocol,
          packets, bytes, start, end, action, log_status]
let:
  # Behind a gateway, only the packet's addresses are those of the two ends.
  source: address(first(r.pkt_srcaddr, r.srcaddr))
  destination: address(first(r.pkt_dstaddr, r.dstaddr))
  # Each direction has a row of its own, so the lower port counts as the server's.
  isReply: int(r.srcport) != 0 && int(r.srcport) < int(r.dstport)
require: r.action in ["ACCEPT", "REJECT", ""] && r.log_status in ["OK", "NODATA", "SKIPDATA", ""]
time: first(r.start, r.end)
sensor: r.interface_id
rules:
  - blocked: r.action == "REJECT"
    skip: no_address
    links:
      - src: 'isReply ? destination : source'
        dst: 'isReply ? source : destination'
        kind: 'connection(r.protocol, isReply ? r.srcport : r.dstport)'
