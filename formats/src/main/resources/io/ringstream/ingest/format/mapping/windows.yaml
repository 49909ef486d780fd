# Windows' Security log and Sysmon, as NXLog and Winlogbeat write them in JSON.
# Fields such as source.ip are where Elastic's pipelines move an event's own fields.
prefixes: [winlog.event_data, event_data, EventData]
let:
  id: first(r.EventID, r.winlog.event_id, r.event_id, r.event.code)
  origin: >-
    first(r.SourceName, r.ProviderName, r.winlog.provider_name, r.source_name, r.event.provider,
          r.Channel, r.winlog.channel, r.log_name)
  # Other providers use the same numbers for other events.
  sysmon: origin.contains("Sysmon")
  security: origin in ["Microsoft-Windows-Security-Auditing", "Security", "security", ""]
  computerName: first(r.Computer, r.Hostname, r.winlog.computer_name, r.computer_name, r.host.name).lowerAscii()
  computer: host(computerName)

  userName: 'id == "4778" ? first(r.AccountName, r.user.name) : first(r.TargetUserName, r.user.target.name, r.user.name)'
  realm: first(r.TargetDomainName, r.AccountDomain, r.user.target.domain, r.user.domain)
  sid: first(r.TargetUserSid, r.TargetSid)
  isMachine: userName.endsWith("$") || userName.contains("$@")
  # Windows translates the names of its built-in accounts, but not their ids.
  isBuiltIn: sid.startsWith("S-1-5-") && !sid.startsWith("S-1-5-21-") && !isMachine
  user: >-
    isBuiltIn ? ""
    : account(r.AuthenticationPackageName == "NTLM" ? userName.split(":")[0] : userName, realm)
  logon: 'isMachine ? "machine-logon" : "logon"'
  client: 'r.ClientAddress == "LOCAL" ? "" : address(first(r.IpAddress, r.ClientAddress, r.source.ip))'

  source: address(first(r.SourceIp, r.SourceAddress, r.source.ip))
  destination: address(first(r.DestinationIp, r.DestAddress, r.destination.ip))
  sourcePort: first(r.SourcePort, r.source.port)
  destinationPort: first(r.DestinationPort, r.DestPort, r.destination.port)
  protocol: first(r.Protocol, r.network.transport)
  direction: first(r.Initiated, r.Direction, r.network.direction)
  # A shipper may translate the direction, but not the ids of the firewall's layers for connecting.
  outbound: >-
    direction in ["true", "True", "%%14593", "Outbound", "egress", "outbound"]
    || r.LayerRTID in ["48", "50"] && !(direction in ["%%14592", "Inbound", "ingress", "inbound"])
  # Inbound traffic may be logged with the server as its source, and only the ports show it.
  # Clients mostly take ports from 32768 on, but those of NFS take low ones.
  serverIsSource: >-
    protocol in ["udp", "17"] ? int(sourcePort) <= int(destinationPort)
    : int(sourcePort) < 1024 && int(destinationPort) >= 1024 && destinationPort != "2049"
      || int(sourcePort) < 32768 && int(destinationPort) >= 32768
  query: first(r.QueryName, r.dns.question.name).lowerAscii()
  # Beside the event's own time, this may be when a collector got it. So that one waits for its zone.
  stamp: 'r.EventTime.startsWith("2") || r.TimeCreated.startsWith("2") && r.TimeCreated.substring(4, 5) == "-" ? "" : r["@timestamp"]'
  # By default, Fluent Bit lists an event's values without their names.
  lacksNames: >-
    has(r.StringInserts) && first(userName, source, query) == ""
    && (sysmon && id in ["3", "22"] || security && id in ["4624", "4768", "4769", "4770", "4778", "5156"])

require: id != "" && !lacksNames
time: '[has(r.UtcTime) && !r.UtcTime.contains("T") ? r.UtcTime + "Z" : r.UtcTime, r.EventTime, r.TimeCreated.substring(4, 5) == "-" ? r.TimeCreated : "", stamp, r.TimeCreated]'
sensor: computerName
rules:
  - when: outbound && (id == "3" && sysmon || id in ["5156", "5157", "5152"] && security)
    blocked: id in ["5157", "5152"]
    skip: no_address
    links:
      - src: first(computer, source)
        dst: destination
        kind: connection(protocol, destinationPort)
      # This makes the machine meet what network sensors saw of its address.
      - src: computer
        dst: source
        kind: '"address"'

  - when: id == "3" && sysmon || id in ["5156", "5157", "5152"] && security
    blocked: id in ["5157", "5152"]
    skip: no_address
    links:
      - src: 'serverIsSource ? destination : source'
        dst: 'serverIsSource ? source : destination'
        kind: 'connection(protocol, serverIsSource ? sourcePort : destinationPort)'

  - when: id == "22" && sysmon && query != "" && (computerName + ".").startsWith(query + ".")
    skip: same_entity

  - when: id == "22" && sysmon
    links:
      - src: computer
        dst: 'domain(query) == "" ? "" : first(address(query), domain(query))'
        kind: '"dns"'
      - extra: name-to-address
        src: domain(query)
        dst: 'address(has(r.QueryResults) ? r.QueryResults.split(";") : values(r.dns.resolved_ip))'
        kind: '"dns"'

  # A logon to this computer, or a session that was reconnected.
  - when: id in ["4624", "4625", "4778"] && security
    failed: id == "4625"
    skip: no_account
    links:
      - src: user
        dst: '[computer, client]'
        kind: logon

  # Kerberos tickets. The computer is the domain controller, which would join everybody.
  - when: id in ["4768", "4769", "4770", "4771"] && security
    failed: id == "4771" || id != "4770" && !(r.Status in ["0x0", "0x00000000", "0"])
    skip: no_address
    links:
      - src: user
        dst: client
        kind: logon
