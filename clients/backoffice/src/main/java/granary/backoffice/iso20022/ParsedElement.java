package granary.backoffice.iso20022;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One element of a message that has passed its schema. A path is the names of nested elements, with slashes between them.
 *
 * @param currency the one attribute that the standard uses, or empty
 */
record ParsedElement(String name, String written, String currency, List<ParsedElement> children) {
    String text() {
        return written.strip();
    }

    Stream<ParsedElement> all(String path) {
        return matches(path).stream();
    }

    Optional<ParsedElement> find(String path) {
        List<ParsedElement> found = matches(path);
        return found.isEmpty() ? Optional.empty() : Optional.of(found.getFirst());
    }

    /** Returns an element that the schema requires. */
    ParsedElement get(String path) {
        return find(path).orElseThrow();
    }

    /** Returns empty if the element is missing or blank. */
    Optional<String> text(String path) {
        return find(path).map(ParsedElement::text).filter(found -> !found.isEmpty());
    }

    private List<ParsedElement> matches(String path) {
        var found = new ArrayList<ParsedElement>();
        collect(path, 0, found);
        return found;
    }

    /** Each payment is searched some forty times, so this makes neither strings nor streams. */
    private void collect(String path, int start, List<ParsedElement> found) {
        for (ParsedElement child : children) {
            if (path.startsWith(child.name, start)) {
                int end = start + child.name.length();
                if (end == path.length()) {
                    found.add(child);
                } else if (path.charAt(end) == '/') {
                    child.collect(path, end + 1, found);
                }
            }
        }
    }
}
