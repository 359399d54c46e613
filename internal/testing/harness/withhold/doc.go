// Package withhold stalls single threads, as a virtual machine's host does when it gives a core to another tenant.
package withhold
