# rows_to_edn.py ROWS > history.edn: what registers.py prints, as a Jepsen history with independent keys
import sys
ev=[]
for n,l in enumerate(open(sys.argv[1])):
    c,call,ret,k,f,v,o=l.split(); c=int(c)
    z=lambda x:"nil" if x=="0" else x
    fn={"r":"read","w":"write","c":"cas"}[f]; val=f"[{z(o)} {v}]" if f=="c" else z(v)
    ev.append((int(call),0,f"{{:type :invoke, :f :{fn}, :value [{k} {'nil' if f=='r' else val}], :process {c}}}"))
    ev.append((int(ret),1,f"{{:type :ok, :f :{fn}, :value [{k} {val}], :process {c}}}") if ret!="-1" else (int(call),1,f"{{:type :info, :f :{fn}, :value [{k} {val}], :process {c}}}"))
ev.sort(); sys.stdout.writelines(e[2]+"\n" for e in ev)
