// Package textfile reads the files that people edit: settings, keys and scenarios.
package textfile

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var plain = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")

// Decode takes UTF-8, or UTF-16 with a BOM, and gives it plain newlines and spaces.
func Decode(data []byte) (string, error) {
	decoded, err := UTF8(data)
	return plain.Replace(string(decoded)), err
}

// UTF8 undoes a BOM and UTF-16, and leaves the text as it is.
func UTF8(data []byte) ([]byte, error) {
	if len(data) > 0 && data[0] < utf8.RuneSelf { // no BOM, so a backup of gigabytes is not copied
		return data, nil
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return decoded, err
}
