package service

// Usage is what one client has had of a gateway.
type Usage struct {
	Requests   uint64 // that were taken up
	Limited    uint64 // requests that its rate limit refused
	Signatures uint64 // answers with one, whether new or stored
}
