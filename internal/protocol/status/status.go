// Package status describes a running cluster to its operators.
package status

// Version is this program's release. The linker sets it.
var Version = "development"

// AlarmKind names a condition that an operator should look into.
type AlarmKind string

// The alarms.
const (
	RolledBack  AlarmKind = "rolled_back"  // a party came back with a shorter journal
	Forked      AlarmKind = "forked"       // two incarnations of a party were alive at once
	StalePolicy AlarmKind = "stale_policy" // a party started with an old policy
	HandingOver AlarmKind = "handing_over" // a party is dealing its shares to a successor
	Exporting   AlarmKind = "exporting"    // a party's operator is dealing some of its shares to outsiders
	BadShare    AlarmKind = "bad_share"    // a party sent a wrong share or point
	DiskFailing AlarmKind = "disk_failing" // a party's disk is full, fails or hangs
)

// Alarm is a condition that one process saw in some party.
type Alarm struct {
	Kind       AlarmKind `json:"kind"`
	Party      int       `json:"party"`
	Detail     string    `json:"detail"`
	Count      int       `json:"count"`
	AgeSeconds float64   `json:"age_seconds"` // since it was last seen
}

// Link is a process's view of one incarnation of a party.
type Link struct {
	Party         int     `json:"party"`
	Incarnation   string  `json:"incarnation"`
	Alive         bool    `json:"alive"`
	RoundTripMS   float64 `json:"round_trip_ms"`
	DatagramBytes int     `json:"datagram_bytes"` // zero while messages go over TCP
	Loss          float64 `json:"loss"`           // the share of datagrams lately lost, before repair
}

// Reserve is the state of a party's sealed nonces.
type Reserve struct {
	Nonces      int `json:"nonces"`      // that its witnesses confirm
	Unconfirmed int `json:"unconfirmed"` // on disk, awaiting their word
	Witnesses   int `json:"witnesses"`   // seats of its panel that are alive
	// Whole means that every other party holds a live seat, so that the reserve
	// outlasts the restart of any one.
	Whole bool `json:"whole"`
}

// Party is one party's account of itself. Totals count from its start.
type Party struct {
	Party                int     `json:"party"`
	Cell                 int     `json:"cell"`
	Incarnation          string  `json:"incarnation"`
	Version              string  `json:"version"`
	UptimeSeconds        float64 `json:"uptime_seconds"`
	Ready                bool    `json:"ready"`
	Reason               string  `json:"reason,omitempty"` // why it is not ready
	Draining             bool    `json:"draining"`
	FileRefused          bool    `json:"file_refused,omitempty"` // its policy or manifest, with which it may not start
	Keys                 int     `json:"keys"`
	KeyTranscripts       int     `json:"key_transcripts"`
	ConfirmedTranscripts uint64  `json:"confirmed_transcripts"` // as its disk has recorded
	LostTranscripts      int     `json:"lost_transcripts"`      // that its disk has lost, and it has yet to get back
	KeysInStep           bool    `json:"keys_in_step"`          // it has every key that its peers, and its twins in the two lowest cells, list
	PolicyVersion        uint64  `json:"policy_version"`
	FreezeWeight         uint64  `json:"freeze_weight"` // grows with each freeze that it holds
	// KeysMemoryBytes is the RAM that its keys take. It makes no more once that reaches KeysRoomBytes.
	KeysMemoryBytes int64        `json:"keys_memory_bytes"`
	KeysRoomBytes   int64        `json:"keys_room_bytes"`
	KeyObstacles    KeyObstacles `json:"key_obstacles,omitzero"`
	// KeysUnheard names the peers whose silence alone keeps it from being in step. Only /keys gives it.
	KeysUnheard string `json:"keys_unheard,omitempty"`
	// Uncompared says that no coordinator is comparing the cell with its note though one should be, and Lost what one of them misses.
	Uncompared bool   `json:"uncompared,omitempty"`
	Lost       string `json:"lost,omitempty"`
	// ManifestRevision is the latest that it has, from its host or from a peer.
	ManifestRevision uint64 `json:"manifest_revision"`
	// Cells is those that its manifest lists.
	Cells []int `json:"cells,omitempty"`
	// Succeeded means that its epoch has a successor, and makes no more keys.
	Succeeded bool `json:"succeeded,omitempty"`
	// HandoverEnd is, in a successor, the certificate that the handover to it has ended.
	HandoverEnd []byte `json:"handover_end,omitempty"`
	// Revoked says what its policy allows that the epoch before has revoked. It refuses that, until the retirement.
	Revoked string `json:"revoked,omitempty"`
	Links   []Link `json:"links"`

	Lanes           int     `json:"lanes"`
	LaneNonces      int     `json:"lane_nonces"` // unspent, leased ones included
	Reserve         Reserve `json:"reserve"`
	Pool            int     `json:"pool"` // LaneNonces plus Reserve.Nonces
	PoolTarget      int     `json:"pool_target"`
	PoolFull        bool    `json:"pool_full"` // refill has nothing left to do
	NoncesPerSecond float64 `json:"nonces_per_second"`

	// StampLifeSeconds is how long a request ID can be signed, which is less than is set while room is short.
	StampLifeSeconds float64 `json:"stamp_life_seconds"`

	Stamps        int     `json:"stamps"`
	Names         int     `json:"names"`
	JournalLength uint64  `json:"journal_length"`
	DiskBytes     int64   `json:"disk_bytes"`
	Storage       Storage `json:"storage"`
	// Unstored is those of its [Party.Gaps] that no other field shows.
	Unstored []Gap `json:"unstored,omitempty"`

	SpendsTotal    uint64  `json:"spends_total"`
	SharesTotal    uint64  `json:"shares_total"`
	GeneratedTotal uint64  `json:"generated_total"`
	DrawnTotal     uint64  `json:"drawn_total"`
	BurnedTotal    uint64  `json:"burned_total"`
	SyncsTotal     uint64  `json:"syncs_total,omitempty"` // of files, by the whole process; only its admin listener says
	Alarms         []Alarm `json:"alarms"`
}

// Unready says why the party takes no new work, or nothing if it does.
func (p *Party) Unready() string {
	if p.Draining {
		return "draining"
	}
	return p.Reason
}

// Coordinator is a coordinator's account of its work in one cell.
type Coordinator struct {
	// NoteFailing says that it cannot write its keys_note.
	NoteFailing bool `json:"note_failing,omitempty"`

	Cell     int    `json:"cell"`
	Version  string `json:"version"`
	Ready    bool   `json:"ready"`
	Lanes    int    `json:"lanes"` // that it could sign on now
	Links    []Link `json:"links"`
	InFlight int    `json:"in_flight"`
	// Unseated is the parties that are up, and could not sign an ID with the stamp that it hands out.
	Unseated []int `json:"unseated,omitempty"`
	// Hindrance is why requests have lately been refused for want of time or room, if they have.
	Hindrance string `json:"hindrance,omitempty"`

	SignedTotal    uint64            `json:"signed_total"`
	RecalledTotal  uint64            `json:"recalled_total"`
	BatchesTotal   uint64            `json:"batches_total"`
	HedgesTotal    uint64            `json:"hedges_total"`
	TakeoversTotal uint64            `json:"takeovers_total"`
	RefusedTotal   map[string]uint64 `json:"refused_total"`
	Alarms         []Alarm           `json:"alarms"`
}

// Cell is one cell as a coordinator sees it. Parties lists those that answered.
type Cell struct {
	Coordinator Coordinator `json:"coordinator"`
	Parties     []Party     `json:"parties"`
	// Removed means that the manifest no longer lists it, and it only answers for its old request IDs.
	Removed bool `json:"removed,omitempty"`
}

// Survivor is a party of a retired epoch that still answers.
type Survivor struct {
	Epoch int `json:"epoch"`
	Cell  int `json:"cell"`
	Party int `json:"party"`
}

// Cluster is everything that a coordinator can see, beginning with the epoch that gets new request IDs.
type Cluster struct {
	Epoch     int        `json:"epoch"`
	Threshold int        `json:"threshold"`
	Parties   int        `json:"parties"`
	Cells     []Cell     `json:"cells"`
	Survivors []Survivor `json:"survivors,omitempty"`
	// JobsFailing is why every job fails at the gateway that was asked, if that is so.
	JobsFailing string `json:"jobs_failing,omitempty"`
	// Others is the other epochs that are not retired, during a succession.
	Others []*Cluster `json:"other_epochs,omitempty"`
	// Unseen is the epochs that are not retired, and do not list the coordinator.
	Unseen []int `json:"unseen_epochs,omitempty"`
}

// Epochs is c and its Others.
func (c *Cluster) Epochs() []*Cluster { return append([]*Cluster{c}, c.Others...) }
