package granary.backoffice.iso20022;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * All that a {@code pain.001} says of a bank: its codes, name, address and branch. Any one of those may be all that tells
 * two banks apart, so agents are compared whole.
 *
 * @param facts each innermost element, in the file's order
 */
record BankAgent(List<Fact> facts) {
    private static final String BIC = "/FinInstnId/BICFI";
    private static final String LEI = "/FinInstnId/LEI";
    private static final Pattern SPACES = Pattern.compile("\\s+");

    /** ISO 9362: a BIC of eight characters names the main office, and so does the branch code XXX. */
    private static final Pattern MAIN_OFFICE = Pattern.compile("(?<=^.{8})XXX$");

    /** Senders write these where a bank has no BIC, so they name none. */
    private static final Set<String> NO_BIC = Set.of("NOTAVAIL", "XXXXXXXX");

    record Fact(String path, String value) {}

    static BankAgent in(ParsedElement parent, String name) {
        return new BankAgent(parent.find(name).stream()
                .flatMap(agent -> facts("", agent))
                .filter(fact -> !fact.value.isEmpty() && !fact.value.equals(PaymentReference.NOT_PROVIDED))
                .toList());
    }

    /** Whether the agent is left out, empty, or the customary {@code NOTPROVIDED}, or else is that one in every part. */
    boolean isAbsentOr(BankAgent other) {
        return facts.isEmpty() || equals(other);
    }

    /** Whether both show one BIC or LEI and no two that differ, whatever they are called. */
    boolean sharesCodesWith(BankAgent other) {
        List<Fact> comparable = codes().filter(code -> other.codes().anyMatch(theirs -> theirs.path.equals(code.path)))
                .toList();
        return !comparable.isEmpty() && other.facts.containsAll(comparable);
    }

    private Stream<Fact> codes() {
        return facts.stream()
                .filter(fact -> fact.path.equals(LEI) || (fact.path.equals(BIC) && !NO_BIC.contains(fact.value)));
    }

    private static Stream<Fact> facts(String path, ParsedElement element) {
        return element.children().isEmpty()
                ? Stream.of(fact(path, element.text()))
                : element.children().stream().flatMap(child -> facts(path + "/" + child.name(), child));
    }

    private static Fact fact(String path, String text) {
        String capitals = text.toUpperCase(Locale.ROOT);
        return switch (path) {
            case BIC, "/FinInstnId/BIC" ->
                new Fact(BIC, MAIN_OFFICE.matcher(capitals).replaceFirst(""));
            case LEI -> new Fact(LEI, capitals);
            default -> new Fact(path, SPACES.matcher(text).replaceAll(" "));
        };
    }
}
