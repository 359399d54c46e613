package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"
)

// An access list, as Linux keeps it in an attribute, is a version and then grants in order.
const accessList, accessListVersion = "system.posix_acl_access", 2

type grant struct {
	To, Rights uint16
	ID         uint32
}

const (
	toOwner uint16 = 1 << iota
	toUser
	toOwnGroup
	toGroup
	atMost
	toOthers
)

// shareLike opens a file to all who may use the model. Only root can give it the model's owner, and only
// a member its group, so an access list names them otherwise. It does nothing to another user's file.
func shareLike(path, model string) {
	var want, got unix.Stat_t
	if unix.Stat(model, &want) != nil {
		return
	}
	_, _ = unix.Lchown(path, -1, int(want.Gid)), unix.Lchown(path, int(want.Uid), -1)
	if unix.Lstat(path, &got) != nil {
		return
	}
	owner, group, others := uint16(want.Mode>>6&7), uint16(want.Mode>>3&7), uint16(want.Mode&7)
	listed := grantsOf(model)
	if listed == nil && got.Uid == want.Uid && got.Gid == want.Gid {
		return
	}
	grants := []grant{{toOwner, owner, 0}, {toUser, owner, want.Uid}, {toOwnGroup, others, 0}, {atMost, owner | group, 0}, {toOthers, others, 0}}
	for _, g := range append(listed, grant{toOwnGroup, group, 0}) {
		if g.To == toOwnGroup {
			g.To, g.ID = toGroup, want.Gid
		}
		if (g.To == toUser || g.To == toGroup) && !slices.ContainsFunc(grants, func(had grant) bool { return had.To == g.To && had.ID == g.ID }) {
			grants = append(grants, grant{g.To, g.Rights & group, g.ID})
		}
	}
	slices.SortFunc(grants, func(a, b grant) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.ID, b.ID)) })
	if list, err := binary.Append(binary.LittleEndian.AppendUint32(nil, accessListVersion), binary.LittleEndian, grants); err == nil {
		_ = unix.Lsetxattr(path, accessList, list, 0) // a gateway that is shut out names the file
	}
}

// grantsOf returns nil for a file that has only its mode.
func grantsOf(path string) (grants []grant) {
	list := make([]byte, pageSize)
	size, _ := unix.Getxattr(path, accessList, list)
	for at, order := 4, binary.LittleEndian; at+8 <= size; at += 8 {
		grants = append(grants, grant{order.Uint16(list[at:]), order.Uint16(list[at+2:]), order.Uint32(list[at+4:])})
	}
	return grants
}
