package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/testing/packets"
)

// Volume is what nodes sent each other during the load, in bytes for each signature.
type Volume struct {
	NodeBytes float64            `json:"node_bytes_per_signature,omitempty"`
	ByType    map[string]float64 `json:"node_bytes_per_signature_by_type,omitempty"`
	UDPBytes  float64            `json:"udp_bytes_per_signature,omitempty"` // the links fall back to TCP for the rest
	// These need a packet network, and include headers, parity and repeats.
	PacketBytes  float64 `json:"packet_bytes_per_signature,omitempty"`
	BetweenSites float64 `json:"packet_bytes_between_sites_per_signature,omitempty"`
	PacketRate   float64 `json:"packets_per_s,omitempty"`
}

func (r *Report) weigh(e *Evidence) {
	if e.Traffic == nil || r.Signatures == 0 {
		return
	}
	before, after := &e.Traffic[0], &e.Traffic[1]
	each := func(bytes int64) float64 { return round(float64(bytes) / float64(r.Signatures)) }
	var total int64
	r.ByType = map[string]float64{}
	for name, bytes := range after.Messages {
		if bytes -= before.Messages[name]; bytes > 0 {
			r.ByType[name], total = each(bytes), total+bytes
		}
	}
	a, b := before.Packets, after.Packets
	r.NodeBytes, r.PacketBytes, r.BetweenSites, r.UDPBytes = each(total), each(b.Bytes-a.Bytes), each(b.BetweenSites-a.BetweenSites), each(b.UDP-a.UDP)
	carried, late, lost := b.Carried-a.Carried, b.Late-a.Late, b.Lost-a.Lost
	if r.PacketRate = round(float64(carried) / r.Duration); late*1000 > carried || lost > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("the machine made the network worse than the workload says: of %d packets, %d were over %v late and %d more were lost",
			carried, late, packets.Tolerance, lost))
	}
}

func (v *Volume) describe() string {
	names := slices.SortedFunc(maps.Keys(v.ByType), func(a, b string) int { return cmp.Compare(v.ByType[b], v.ByType[a]) })
	var largest []string
	for _, name := range names[:min(len(names), 5)] {
		largest = append(largest, fmt.Sprintf("%s %.0f", name, v.ByType[name]))
	}
	text := fmt.Sprintf("%.0f a signature between nodes (%s); as UDP %.0f", v.NodeBytes, strings.Join(largest, ", "), v.UDPBytes)
	if v.PacketBytes > 0 {
		text += fmt.Sprintf("; in packets %.0f (between sites %.0f), %.0f packets/s", v.PacketBytes, v.BetweenSites, v.PacketRate)
	}
	return text
}
