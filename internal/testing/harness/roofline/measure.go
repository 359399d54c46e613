//go:build linux && amd64 && goexperiment.simd && !go1.27

package roofline

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"net"
	"os"
	"runtime"
	"simd/archsimd"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/testing/rig"
)

const (
	// turns is how often each unit is timed, each time beside V, so that drift cancels.
	turns      = 9
	packetSize = 1472
)

// trial is a way to time one unit.
type trial struct {
	into  *float64
	calls int
	units float64 // in each call
	call  func()
}

// bench holds what the trials need. Its first error ends the measuring.
type bench struct {
	in, out  []byte
	table    []byte        // as large as ten minutes of names
	state    uint64        // keeps results alive
	borrowed time.Duration // CPU that another thread spent for a trial
	closers  []func() error
	err      error
}

func (b *bench) check(_ any, err error) {
	if b.err == nil {
		b.err = err
	}
}

// Measure takes about two seconds, and writes a few MiB in dir.
func Measure(dir string) (_ *Units, err error) {
	if !archsimd.X86.AVX2() {
		return nil, ErrUnavailable
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	b, u := &bench{state: 1}, &Units{}
	defer func() {
		for _, closer := range slices.Backward(b.closers) {
			err = errors.Join(err, closer())
		}
	}()
	b.in, b.out, b.table = b.pages(64<<10), b.pages(128<<10), b.pages(256<<20)
	if b.err != nil {
		return nil, b.err
	}
	trials := slices.Concat(b.arithmetic(u), b.sealing(u), b.kernel(u, dir))
	private := ed25519.NewKeyFromSeed(b.in[:ed25519.SeedSize])
	signature := ed25519.Sign(private, b.in[:message])
	verify := trial{nil, 20, 1, func() { ed25519.Verify(ed25519.PublicKey(private[ed25519.SeedSize:]), b.in[:message], signature) }}
	for _, t := range trials {
		var ratios [turns]float64
		for i := range ratios {
			if b.err != nil {
				return nil, b.err
			}
			ratios[i] = b.time(t) / b.time(verify)
		}
		slices.Sort(ratios[:])
		*t.into = ratios[turns/2]
	}
	return u, b.err
}

func (b *bench) time(t trial) float64 {
	before := rig.ThreadTime() + b.borrowed
	for range t.calls {
		t.call()
	}
	return float64(rig.ThreadTime()+b.borrowed-before) / (float64(t.calls) * t.units)
}

// pages is aligned, as writes past the page cache must be.
func (b *bench) pages(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if b.check(nil, err); err == nil {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // without them a miss costs more, and is measured so
		clear(memory)
		b.closers = append(b.closers, func() error { return unix.Munmap(memory) })
	}
	return memory
}

func (b *bench) arithmetic(u *Units) []trial {
	ports := busyPorts256
	if u.Field = avx2; archsimd.X86.AVX512() {
		u.Field, ports = avx512Floats, busyPorts512
	}
	if curve.Backend() == "avx512-integer" {
		u.Field = avx512Integers
	}
	const steps, multiplyCycles = 4096, 3
	return []trial{
		{&u.VectorOp, 300, portRounds * portOps, ports},
		{&u.Cycle, 300, 2 * steps * multiplyCycles, func() {
			x := b.state | 1
			for range steps {
				x *= x
				x *= x
			}
			b.state = x
		}},
		{&u.CacheMiss, 20, steps, func() {
			x, sum := b.state, byte(0)
			for range steps {
				x = x*0x9e3779b97f4a7c15 + 1
				sum += b.table[x>>36]
			}
			b.state = x + uint64(sum)
		}},
		{&u.SHA256Block, 20, float64(len(b.in) / sha256.BlockSize), func() { sha256.Sum256(b.in) }},
		{&u.SHA512Block, 20, float64(len(b.in) / sha512.BlockSize), func() { sha512.Sum512(b.in) }},
	}
}

// sealing authenticates in one pass and encrypts in another, so that a repeated nonce gives nothing away.
func (b *bench) sealing(u *Units) []trial {
	block, _ := aes.NewCipher(b.in[:32]) // the length is right
	gcm, err := cipher.NewGCM(block)
	b.check(nil, err)
	seal := func(size int) func() {
		return func() {
			mac := gcm.Seal(b.out[:0], b.in[:gcm.NonceSize()], nil, b.in[:size])
			gcm.Seal(b.out[len(mac):][:0], mac[:gcm.NonceSize()], b.in[:size], nil)
		}
	}
	return []trial{{&u.SealByte, 2000, packetSize, seal(packetSize)}, {&u.SmallSeal, 5000, 1, seal(100)}}
}

func (b *bench) kernel(u *Units, dir string) []trial {
	appended, inPlace := b.file(dir, 0), b.file(dir, unix.O_DIRECT)
	if b.err == nil {
		b.check(inPlace.Write(b.in))
	}
	return []trial{
		{&u.SmallPacket, 500, 1, b.loop(100)},
		{&u.PacketByte, 100, 40 * packetSize, b.loop(40 * packetSize)},
		{&u.AppendByte, 10, float64(len(b.in)), func() { b.check(appended.Write(b.in)) }},
		{&u.Sync, 10, 1, func() {
			b.check(inPlace.WriteAt(b.in[:4096], 0))
			b.check(nil, unix.Fdatasync(int(inPlace.Fd())))
		}},
		{&u.Wake, 20, 1, b.waker()},
	}
}

func (b *bench) file(dir string, flags int) *os.File {
	f, err := os.OpenFile(dir, unix.O_TMPFILE|os.O_WRONLY|flags, 0o600)
	if b.check(nil, err); err == nil {
		b.closers = append(b.closers, f.Close)
	}
	return f
}

// loop sends so many bytes to itself, which the kernel cuts into packets and joins again.
func (b *bench) loop(size int) func() {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if b.check(nil, err); err != nil {
		return nil
	}
	b.closers = append(b.closers, conn.Close)
	raw, _ := conn.SyscallConn() // it is open
	b.check(nil, raw.Control(func(fd uintptr) {
		b.check(nil, unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, packetSize))
		b.check(nil, unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1))
	}))
	b.check(nil, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	self := conn.LocalAddr().(*net.UDPAddr).AddrPort()
	return func() {
		left, err := conn.WriteToUDPAddrPort(b.in[:size], self)
		for err == nil && left > 0 {
			var n int
			n, err = conn.Read(b.out)
			left -= n
		}
		b.check(nil, err)
	}
}

// waker lets a thread fall asleep, and wakes it. The time in between is not counted.
func (b *bench) waker() func() {
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if b.check(nil, err); err != nil {
		return nil
	}
	const ring, leave = 1, 2
	used, gone := make(chan time.Duration, 1<<10), make(chan struct{})
	go func() {
		defer close(gone)
		runtime.LockOSThread()
		for count, last := make([]byte, 8), rig.ThreadTime(); ; {
			if _, err := unix.Read(bell, count); err != nil && !errors.Is(err, unix.EINTR) || count[1] == leave {
				return
			}
			now := rig.ThreadTime()
			used <- now - last
			last = now
		}
	}()
	b.closers = append(b.closers, func() error {
		_, err := unix.Write(bell, []byte{0, leave, 7: 0})
		<-gone
		return errors.Join(err, unix.Close(bell))
	})
	return func() {
		before := rig.ThreadTime()
		rig.Sleep(time.Millisecond)
		for b.borrowed += before - rig.ThreadTime(); len(used) > 0; {
			b.borrowed += <-used
		}
		b.check(unix.Write(bell, []byte{ring, 7: 0}))
	}
}
