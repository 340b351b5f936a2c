// Package textfile reads the files that people edit: settings, keys and scenarios.
package textfile

import (
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var plain = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")

// Decode takes UTF-8, or UTF-16 with a BOM, and gives it plain newlines and spaces.
func Decode(data []byte) (string, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return plain.Replace(string(decoded)), err
}
