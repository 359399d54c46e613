package page

// After its rows, a page has the tags of their clients, of which the last stands for all further rows.
// Together they are shorter than a row, so they pass for none.

// Tag is the start of a client's ID. It is zero if that is not known, as in the pages of releases up to 0.6.0.
type Tag = [3]byte

// AppendTags ends a page with the tags of its rows.
func AppendTags(page []byte, tags []Tag) []byte {
	for len(tags) > 1 && tags[len(tags)-1] == tags[len(tags)-2] {
		tags = tags[:len(tags)-1]
	}
	if len(tags) == 1 && tags[0] == (Tag{}) {
		return page
	}
	for _, t := range tags {
		page = append(page, t[:]...)
	}
	return page
}

// TagAt is the tag of the row at a position that [V3] has yielded.
func TagAt(page []byte, position int) (t Tag) {
	tags := page[len(page)-(len(page)-HeadBytes)%int(V3):]
	if len(tags) >= len(t) {
		t = Tag(tags[min(position*len(t), len(tags)-len(t)):])
	}
	return t
}
