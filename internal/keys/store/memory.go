package store

// What the store keeps in RAM, beside the text of the labels.
const (
	shareMemory = 232 // with its slots in both indexes just after they have doubled, and its place in the order of listings
	runMemory   = 800 // with its entries in the maps of runs and of transcripts
)

// Memory is about how much RAM the keys take, and no less.
func (t *Table) Memory() int64 {
	return int64(t.size)*shareMemory + int64(len(t.Runs()))*runMemory + t.textBytes
}
