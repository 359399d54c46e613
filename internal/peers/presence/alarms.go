package presence

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/status"
)

const (
	// alarmLife is how long an alarm stays listed after it was last seen.
	alarmLife = time.Hour
	// episodeGap is the quiet time after which an alarm counts, and is logged, again.
	episodeGap = 2 * time.Second
)

type alarm struct {
	status.Alarm
	seenAt time.Duration
}

// Alarms is what a process has seen go wrong: one entry for each kind and party.
type Alarms struct {
	host host.Host
	list []alarm
}

// NewAlarms returns an empty list.
func NewAlarms(h host.Host) *Alarms { return &Alarms{host: h} }

// Raise records that a condition holds now.
func (as *Alarms) Raise(kind status.AlarmKind, party ident.Party, detail string) {
	now := as.host.Now()
	i := slices.IndexFunc(as.list, func(a alarm) bool { return a.Kind == kind && a.Party == int(party) })
	if i < 0 {
		i, as.list = len(as.list), append(as.list, alarm{Alarm: status.Alarm{Kind: kind, Party: int(party)}})
	}
	a := &as.list[i]
	if a.Count == 0 || now-a.seenAt > episodeGap {
		a.Count++
		as.host.Log().Warn("alarm", "kind", string(kind), "about_party", int(party), "detail", detail)
	}
	a.Detail, a.seenAt = detail, now
}

// Status lists the recent alarms.
func (as *Alarms) Status() []status.Alarm {
	var out []status.Alarm
	for _, a := range as.list {
		if age := as.host.Now() - a.seenAt; age < alarmLife {
			a.AgeSeconds = age.Seconds()
			out = append(out, a.Alarm)
		}
	}
	return out
}
