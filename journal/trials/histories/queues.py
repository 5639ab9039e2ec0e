# queues.py OPERATIONS CLIENTS SHARE-OF-ENQUEUES SHARE-UNKNOWN none|order|lost|twice SEED > history.edn
import random,sys
n,clients,enq,unk,bad,seed=int(sys.argv[1]),int(sys.argv[2]),float(sys.argv[3]),float(sys.argv[4]),sys.argv[5],int(sys.argv[6])
r=random.Random(seed); now=[0]*clients; ops=[]
for i in range(n):
    c=i%clients; call=now[c]+r.randint(1,200); ret=now[c]=call+2+r.randint(0,2000)
    ops.append([r.uniform(call+.1,ret-.1),c,call,ret,"enqueue" if r.random()<enq else "dequeue","info" if r.random()<unk else "ok"])
ops.sort(); import collections; q=collections.deque(); ev=[]; struck=False
for i,(p,c,call,ret,f,t) in enumerate(ops):
    v=i if f=="enqueue" else "nil"
    if t=="ok" or r.random()<.5:
        if f=="enqueue": q.append(i)
        elif q:
            if i>.8*n and not struck and bad!="none" and t=="ok" and len(q)>(40 if bad=="order" else 1):
                struck=True
                if bad=="order": q.appendleft(q.pop())
                if bad=="lost": q.popleft()
                if bad=="twice": q.appendleft(q[0])
            v=q.popleft()
    ev+=[(call,0,f"{{:type :invoke :f :{f} :value {v if f=='enqueue' else 'nil'} :process {c}}}"),(ret,1,f"{{:type :{t} :f :{f} :value {v} :process {c}}}")]
ev.sort(); print("\n".join(e[2] for e in ev)); print(f"{{:type :invoke :f :drain :process 0}} {{:type :ok :f :drain :process 0 :value {list(q)}}}")
