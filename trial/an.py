import sys,glob,re,numpy as np
d=sys.argv[1]; S=sys.argv[2].split('/'); N=len(S); verbose=len(sys.argv)>3
E=[]
for f in sorted(glob.glob(d+'/ev*')):
    a=np.fromfile(f,dtype='<i8').reshape(-1,4); a=a[a[:,0]>0]
    if len(a): E.append((f.split('ev')[-1],a[np.argsort(a[:,3],kind='stable')]))
T=lambda a,k:a[a[:,0]==k]
ch=np.concatenate([T(a,30) for _,a in E]); t0,t1=ch[:,1].min(),ch[:,1].max()
E=[(p,a[(a[:,3]>t0-1e9)&(a[:,3]<t1+1e9)]) for p,a in E if len(T(a,1))]
def sel(t,s): return (t//4_000_000_000%N==s)&((t%4_000_000_000>6e8)|(N==1))&(t>t0)&(t<t1)
M={}
def add(n,t,v): M.setdefault(n,[]).append((np.asarray(t,dtype='i8'),np.asarray(v)/1e6))
def nxt(ts,t): return ts[np.minimum(np.searchsorted(ts,t),len(ts)-1)]
out={};rel={};got={};arr={}
for p,a in E:
    for h,t in T(a,3)[:,[1,3]].tolist(): out.setdefault(h,t)
    for h,t in T(a,11)[:,[1,3]].tolist(): got.setdefault(h,t)
    for h,t in T(a,12)[:,[1,3]].tolist(): rel.setdefault(h,t)
app={}
for p,a in E:
    for g,i,t in T(a,5)[:,1:].tolist(): app[g,i]=min(t,app.get((g,i),t))
for p,a in E:
    s1,s2=T(a,1)[:,3],T(a,2)[:,3]; ks=set(T(a,1)[:,1].tolist())
    add('T',s1[1:],np.diff(s1)); add('seal',s1,nxt(s2,s1)-s1)
    i=T(a,4); add('in>seal',i[:,3],nxt(s1,i[:,3])-i[:,3])
    rows=[(out[h],got.get(h,0),rel.get(h,0),t,f) for h,f,t in i[:,1:].tolist() if h in out and h>>32>60]
    r=np.array(rows); n=r[(r[:,1]==0)&(r[:,3]-r[:,0]<35e6)]; add('near',n[:,0],n[:,3]-n[:,0])
    n=r[(r[:,1]==0)&(r[:,3]-r[:,0]>=35e6)]; add('slowpath',n[:,0],n[:,3]-n[:,0])
    f=r[(r[:,1]>0)&(r[:,2]>0)]; add('f:stored',f[:,0],f[:,1]-f[:,0]-40e6); add('f:final',f[:,0],f[:,2]-f[:,1]); add('f:relay',f[:,0],f[:,3]-f[:,2])
    c=T(a,21); add('final',c[:,2],c[:,3]-c[:,2]-80e6)
    for g in set(T(a,5)[:,1].tolist()):
        if g<0: continue
        G=lambda k:(lambda x:x[x[:,1]==g])(T(a,k))
        ap,w,e,h=G(5),G(6),G(7),G(8); L='L' if g in ks else 'F'
        if len(w)<50: continue
        add(L+'queue',ap[:,3],nxt(w[:,3],ap[:,3])-ap[:,3]); add(L+'sync',w[:,3],nxt(e[:,3],w[:,3])-w[:,3]); add(L+'heard',e[:,3],nxt(h[:,3],e[:,3])-e[:,3])
        if L=='F': add('append',ap[:,3],[t-app[g,i]-40e6 for i,t in ap[:,2:].tolist()])
    for k,n in((42,'doubt'),(40,'blk'),(41,'skip')):
        x=T(a,k); add('%'+n,x[:,3],np.full(len(x),1e6))
    x=T(a,15); add('%wr#',x[:,3],x[:,2]*1e6)
    for k,n in((13,'turns'),(14,'rd'),(17,'tk')):
        x=T(a,k); add('%'+n,x[:,3],x[:,1])
cpu=np.loadtxt(d+'/cpu') 
for s,name in enumerate(S):
    secs=sel(np.arange(t0,t1,10_000_000),s).sum()/100
    o='['+name+'] '
    for k,n in((0,'NEAR'),(1,'FAR')):
        c=ch[(ch[:,2]%2==k)&sel(ch[:,1],s)&sel(ch[:,1]+600_000_000,s)][:,2]/2e6-80
        if len(c): o+='%s %d/%d/%d '%(n,*np.percentile(c,[50,90,99]))
    m=sel(cpu[1:,0].astype('i8'),s); o+='cpu %d '%(np.diff(cpu[:,1])[m].sum()*10/np.diff(cpu[:,0])[m].sum()*1e9/len(E))
    for n,l in M.items():
        t=np.concatenate([x[0] for x in l]); v=np.concatenate([x[1] for x in l])[sel(t,s)]
        if not len(v): continue
        if n[0]=='%': o+='%s %d '%(n,v.sum()/secs/len(E))
        elif n=='slowpath': o+='slow# %d '%(len(v)/secs/len(E))
        elif verbose: o+='%s %.1f/%.1f/%.0f '%(n,np.median(v),v.mean(),np.percentile(v,99))
        elif n in('T','f:stored','f:final','f:relay'): o+='%s %.1f '%(n,v.mean())
    print(o)
gc=[]
for p,a in E:
    for l in open(d+'/gc'+p):
        m=re.match(r'\[(\d+)ns\].*Pause.* ([\d.]+)ms',l)
        if m and t0<int(m[1])<t1: gc.append((p,int(m[1]),float(m[2])))
g=np.array([x[2] for x in gc] or [0]); print('gc n/s %.2f p50 %d max %d'%(len(gc)/(t1-t0)*1e9,np.median(g),g.max()))
st=[]
for p,a in E:
    s1=T(a,1)[:,3]
    for t,v in zip(s1[1:],np.diff(s1)):
        if v>35e6 and t0<t<t1: st.append((v/1e6,any(q==p and t-v<x<t+1e6 for q,x,_ in gc)))
print('gaps>35: gc',sorted(int(v) for v,g in st if g)[-8:],sum(g for v,g in st),'other',sorted(int(v) for v,g in st if not g)[-8:],sum(not g for v,g in st))
K=[(int(T(a,1)[0,1]),a) for p,a in E]; K.sort(key=lambda x:x[0])
def win(a,k,u,v): x=T(a,k); return x[(x[:,3]>u)&(x[:,3]<v)]
print('turns',[int(win(a,13,t0,t1)[:,1].sum()/(t1-t0)*1e3) for k,a in K],'T',[round((t1-t0)/1e6/len(win(a,1,t0,t1))) for k,a in K])
print('blk,skip,doubt,news,tell,giveup,out',[round(float(sum(len(win(a,c,t0,t1)) for k,a in K)/(t1-t0)*1e9/len(K)),2) for c in(40,41,42,45,46,47,3)])
def behind(a,u,v):
    x=win(a,13,u,v); z=np.concatenate([[u],x[x[:,2]==0][:,3],[v]]); return np.diff(z).max()/1e6
B=[(ch[(ch[:,1]//10**9==b)][:,2].max()/2e6-80,b) for b in set((ch[:,1]//10**9).tolist())]
for w,b in sorted(B)[-2:]:
    u,v=b*10**9,b*10**9+15*10**8
    top=lambda f:' '.join('k%d:%d'%(k,x) for x,k in sorted((f(a),k) for k,a in K)[-2:])
    print('t%d s%d worst %d | behind'%(b-t0//10**9,b//4%N,w),top(lambda a:behind(a,u,v)),'| turns',top(lambda a:win(a,13,u,v)[:,1].sum()/1.5e6),'| blocked',top(lambda a:len(win(a,40,u,v))),'| doubt',top(lambda a:len(win(a,42,u,v))),'| sync',top(lambda a:(lambda x,e:(nxt(e,x)-x).max()/1e6)(win(a,6,u,v)[:,3],T(a,7)[:,3])))
for s in range(N):
    W=[w for w in range(t0//4000000000+1,t1//4000000000) if w%N==s]
    print(s,[int(ch[ch[:,1]//4000000000==w][:,2].max()/2e6-80) for w in W])
