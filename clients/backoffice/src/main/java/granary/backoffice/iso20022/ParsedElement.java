package granary.backoffice.iso20022;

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
        Stream<ParsedElement> found = Stream.of(this);
        for (String step : path.split("/", -1)) {
            found = found.flatMap(parent -> parent.children.stream()).filter(child -> child.name.equals(step));
        }
        return found;
    }

    Optional<ParsedElement> find(String path) {
        return all(path).findFirst();
    }

    /** Returns an element that the schema requires. */
    ParsedElement get(String path) {
        return find(path).orElseThrow();
    }

    /** Returns empty if the element is missing or blank. */
    Optional<String> text(String path) {
        return find(path).map(ParsedElement::text).filter(found -> !found.isEmpty());
    }
}
