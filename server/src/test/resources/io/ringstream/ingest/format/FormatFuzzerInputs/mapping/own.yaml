let: {x: 'r.a.lowerAscii().split("n")[0]'}
rules:
  - when: size(x) < int(values(r.b)[1]) && r.a.matches("^A.{2}") || x in ["b"]
    links:
      - {src: 'account(x, "corp")', dst: host(values(r.b)), kind: 'x.substring(0, 1)', tags: x + x}
