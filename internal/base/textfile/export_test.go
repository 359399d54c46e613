package textfile

import "io"

// CreateNamedSecret is [CreateSecretWith] on a file system that has no unnamed files.
func CreateNamedSecret(path string, fill func(io.Writer) error) error {
	return write(path, Format{Secret: true}, fill, link)
}
