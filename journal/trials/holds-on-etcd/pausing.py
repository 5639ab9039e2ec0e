"""Usage: pausing.py QUERY [-pause], with cutcheck and sim2 (the simulator with pausing.patch) on the PATH.

Repeats, with its holds, each run in runs/st that QUERY fails only in another schedule. Make those with
sim2 -streams -n 100 -unique -bugs stale_read -out runs/st.
"""
import json,subprocess as sp,glob,collections
def check(d,*a): return {r['run']:r for r in map(json.loads,sp.run(['cutcheck','check',*glob.glob(d+'/*'),'--query',Q,'--json',*a],stdout=sp.PIPE,text=True).stdout.splitlines())}
import sys; Q=sys.argv[1]
free,timed=check('runs/st','--proofs'),check('runs/st','--skew','0');sp.run(['rm','-rf','runs/re3']);kind={}
for n,r in free.items():
    v=r['verdicts'][0]
    if v['status']=='held' and timed[n]['verdicts'][0]['status']=='never_held':
        h=[x for x in v['witness']['holds'] if x['decisive']];kind[n]='messages' if all('id' in x for x in h) else 'other'
        json.dump(r,open('h.json','w'));sp.run(['sim2','-streams',*sys.argv[2:],'-seed',n[5:],'-unique','-bugs','stale_read','-hold','h.json','-out','runs/re3'],stdout=sp.PIPE)
print(Q,collections.Counter((kind[n],r['verdicts'][0]['status']) for n,r in check('runs/re3','--skew','0').items()))
