# Patches a throwaway copy of the source, whose harness then prints how late its links were: python3 links-apart-probe.py DIR
import sys,os
os.chdir(sys.argv[1]+'/internal/testing')
def sub(p,a,b):
    s=open(p).read(); assert a in s,(p,a); open(p,'w').write(s.replace(a,b,1))
os.makedirs('hist',exist_ok=True)
open('hist/h.go','w').write('''package hist
import ("fmt";"os";"sync/atomic";"time")
type H [20000]atomic.Int64
var On atomic.Bool
var Wire, Proxy, Lag H
func (h *H) Add(d time.Duration){ if On.Load() {h[min(max(d/(100*time.Microsecond),0),19999)].Add(1)} }
func (h *H) Print(name string){ var n int64; for i:=range h {n+=h[i].Load()}; if n==0 {return}
 s:=fmt.Sprintf("PROBE %s n=%d",name,n)
 for _,q:=range []float64{.5,.9,.99,.999,.9999,1}{ var c int64; for i:=range h { c+=h[i].Load(); if float64(c)>=q*float64(n){ s+=fmt.Sprintf(" p%g=%.1f",q*100,float64(i+1)/10);break}}}
 fmt.Fprintln(os.Stderr,s)}
func All(){Wire.Print("wire");Proxy.Print("proxy");Lag.Print("taplag")}
''')
I='import (\n\t"keelway.example/oncesig/internal/testing/hist"\n'
sub('packets/device_linux.go','import (\n',I); sub('packets/device_linux.go','\t\tif now-f.due >','\t\thist.Wire.Add(now-f.due)\n\t\tif now-f.due >')
p='harness/links/runs_linux.go'
sub(p,'import (\n',I+'"time"\n'); sub(p,'\treturn d, from, err','''	if err==nil { raw,_:=udp.SyscallConn(); raw.Control(func(fd uintptr){ var ts unix.Timespec; r.at=time.Now(); if _,_,e:=unix.Syscall(unix.SYS_IOCTL,fd,0x8907,uintptr(unsafe.Pointer(&ts)));e==0{r.at=time.Unix(ts.Sec,ts.Nsec)}})}
	return d, from, err''')
sub(p,'\tbytes  []byte\n','\tbytes  []byte\nat time.Time\n'); open(p,'a').write('func (r *room) done(){hist.Proxy.Add(time.Since(r.at))}\n')
p='harness/links/forwarder.go'
sub(p,'r.out.pass(d)','r.out.pass(d);room.done()');sub(p,'f.back.pass(d)','f.back.pass(d);room.done()')
p='harness/links/net.go'
sub(p,'import (\n',I); sub(p,'\tn.running.Wait()','\tn.running.Wait();hist.All()')
sub('harness/links/cable.go','import (\n',I);sub('harness/links/cable.go','(total Carried) {','(total Carried) {\nhist.On.Store(true)')
p='harness/backbone/replay.go'
if os.path.exists(p):
    sub(p,'import (\n',I); sub(p,'\t\tswitch kind','hist.On.Store(true);hist.Lag.Add(time.Since(r.at))\n\t\tswitch kind'); sub(p,'case ended:\n','case ended:\nhist.All()\n')
