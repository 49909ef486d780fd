"""Round trips that the other machine's kernel answers, timed by this one's: no thread of a node takes part."""

import random
import socket
import struct
import sys
import time

hosts = [socket.gethostbyname(each) for each in sys.argv[1:]]
s = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
s.setsockopt(socket.SOL_SOCKET, 35, 1)
s.setblocking(False)


def summed(b: bytes) -> int:
    t: int = sum(struct.unpack(f"!{len(b) // 2}H", b))
    while t >> 16:
        t = (t & 0xFFFF) + (t >> 16)
    return ~t & 0xFFFF


while True:
    time.sleep(random.uniform(0.1, 0.3))
    to = random.randrange(len(hosts))
    body = struct.pack("!HHq", 77, to, time.time_ns())
    s.sendto(struct.pack("!BBH", 8, 0, summed(b"\x08\0\0\0" + body)) + body, (hosts[to], 0))
    try:
        while True:
            data, extra, _, _ = s.recvmsg(200, 64)
            kind, _, _, tag, to, sent = struct.unpack("!BBHHHq", data[20:36])
            if kind == 0 and tag == 77:
                sec, ns = struct.unpack("qq", extra[0][2])
                print(sent // 10**6, to, (sec * 10**9 + ns - sent) // 1000, flush=True)
    except BlockingIOError:
        pass
