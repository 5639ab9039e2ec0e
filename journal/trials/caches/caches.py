"""Origins, edges that cache and clients, written quickly for fresh peaks. streams.toml has more for bench/systems/stream_processor.py.

  PYTHONPATH=bench/systems caches.py OUT
"""
import collections
from simulation import Process, main
OBJ=2000
class M(Process):
    def deliver(self, s, i, d, how):
        if how=="recv": super().deliver(s,i,d,how)
class Origin(M):
    def __init__(s,sim,n,w):
        s.v={k:1 for k in range(OBJ) if k%4==n}; s.w=w
        super().__init__(sim,f"origin-{n}",version=dict(s.v)); s.subs=collections.defaultdict(dict); s.after(5,s.publish); s.n=n
    def publish(s):
        if not s.simulation.loaded(): return
        k=s.simulation.skewed_index(OBJ//4)*4+s.n; s.v[k]+=1; s.patch("version",k,s.v[k])
        for e in s.subs.pop(k,{}): s.send(e,"purge",key=k,version=s.v[k])
        s.after(s.random.expovariate(1/40),s.publish)
    def on_fetch(s,p,m):
        s.subs[m["key"]][p]=1; s.send(p,"body",key=m["key"],version=s.v[m["key"]],size=1+m["key"]*7%40)
class Edge(M):
    def __init__(s,sim,n,w):
        super().__init__(sim,f"edge-{n:03}",up=True,region=n%8,cache={},pending={},load=0,served=0,bytes=0); s.w=w; s.c={}; s.wait={}; s.served=0; s.after(s.random.uniform(0,500),s.report)
    def report(s):
        if s.simulation.loaded(): s.after(500,s.report)
        if s.up: s.send(s.w.billers[int(s.name[-3:])%8],"report",served=s.served)
    def show(s): s.set(load=sum(map(len,s.wait.values())),bytes=sum(1+k*7%40 for k in s.c))
    def serve(s,c,k):
        s.served+=1; s.set(served=s.served); s.send(c,"reply",key=k,version=s.c[k],size=1+k*7%40)
    def on_get(s,c,m):
        k=m["key"]
        if k in s.c: s.c[k]=s.c.pop(k); return s.serve(c,k)
        if k not in s.wait or s.random.random()<.2: s.send(s.w.origins[k%4],"fetch",key=k)
        s.wait.setdefault(k,[]).append(c); s.patch("pending",k,len(s.wait[k])); s.show(); s.after(150,s.expire,k,s.wait[k])
    def expire(s,k,l):
        if s.wait.get(k) is l: del s.wait[k]; s.patch("pending",k,None); s.show()
    def on_body(s,o,m):
        k=m["key"]; s.c[k]=max(m["version"],s.c.get(k,0)); s.patch("cache",k,s.c[k])
        if len(s.c)>60: old=next(iter(s.c)); (old!=k) and (s.c.pop(old), s.patch("cache",old,None))
        if k in s.wait:
            s.patch("pending",k,None)
            for c in s.wait.pop(k): s.serve(c,k)
        s.show()
    def on_purge(s,o,m):
        k=m["key"]
        if s.c.get(k,1<<30)<m["version"]: del s.c[k]; s.patch("cache",k,None); s.show()
class Biller(M):
    def __init__(s,sim,n): super().__init__(sim,f"biller-{n}",billed={}); s.b=collections.Counter()
    def on_report(s,e,m):
        if m["served"]>s.b[e.name]: s.b[e.name]=m["served"]; s.patch("billed",e.name,m["served"])
class Client(M):
    def __init__(s,sim,n,w):
        super().__init__(sim,f"client-{n:03}",region=n%8,waiting=False,key=-1,edge="",seen=0); s.w=w; s.n=n; s.t=0; s.busy=False; s.after(s.random.uniform(0,30),s.ask)
    def ask(s):
        if not s.simulation.loaded(): return
        e=s.w.edges[s.n%8+8*s.random.randrange(len(s.w.edges)//8)]; k=s.simulation.skewed_index(OBJ); s.t+=1; s.busy=True
        s.set(waiting=True,key=k,edge=e.name); s.send(e,"get",key=k); s.after(200,s.done,s.t)
    def done(s,t):
        if s.busy and t==s.t: s.busy=False; s.set(waiting=False,key=-1,edge=""); s.after(s.random.expovariate(1/30),s.ask)
    def on_reply(s,e,m): s.set(seen=m["version"]); s.done(s.t)
def build(sim):
    class W: pass
    w=W(); w.origins=[Origin(sim,n,w) for n in range(4)]; w.billers=[Biller(sim,n) for n in range(8)]; w.edges=[Edge(sim,n,w) for n in range(160)]; [Client(sim,n,w) for n in range(340)]
    sim.crash_now_and_then(w.edges,600)
main(__file__,build,[])
