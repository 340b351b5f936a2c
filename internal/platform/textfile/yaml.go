package textfile

import (
	"regexp"
	"strings"
)

var documentMark = regexp.MustCompile(`^(---|\.\.\.)(\s|$)`)

// OneDocument blanks the marks and directives around a YAML document, since the parser silently stops at an empty document.
// Second is the line on which another document has content, or zero.
func OneDocument(text string) (document string, second int) {
	lines := strings.Split(text, "\n")
	var begun, ended bool
	for i, line := range lines {
		if documentMark.MatchString(line) {
			lines[i], ended = "   "+line[3:], begun
		} else if !begun && strings.HasPrefix(line, "%") {
			lines[i] = ""
		}
		if content := strings.TrimSpace(lines[i]); content != "" && content[0] != '#' {
			if begun = true; ended {
				return "", i + 1
			}
		}
	}
	return strings.Join(lines, "\n"), 0
}
