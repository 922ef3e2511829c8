package granary.testbed.byzantine.plan;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A lie, and how it is told. In a faults file and in an adversary plan, the lie's name may be followed by
 * {@code /VARIANT} and by {@code @PERCENT}, as in {@code lie:stall/hide@70}.
 *
 * @param variant the only one to use. Without it, the node mixes all the variants of its lie
 * @param percent how late or how hard. {@code docs/liars.md} says for each lie of what this is a share
 */
public record Tactic(Lie lie, Optional<LieVariant> variant, int percent) {
    private static final Pattern DETAILS = Pattern.compile("(?:/(?<variant>[a-z-]+))?(?:@(?<percent>[1-9]\\d{0,3}))?");

    public Tactic {
        if (percent < 1 || !lie.variants().containsAll(variant.stream().toList())) {
            throw new IllegalArgumentException(
                    lie + " needs a percentage above 0, and has the variants " + lie.variants());
        }
    }

    public static Tactic usual(Lie lie) {
        return new Tactic(lie, Optional.empty(), lie.usualPercent());
    }

    /** Any variant or the mix, from half as late or hard as usual to half as much again. */
    public static Tactic draw(Lie lie, RandomGenerator random) {
        List<LieVariant> variants = lie.variants();
        return new Tactic(
                lie,
                variants.isEmpty() || random.nextInt(3) == 0
                        ? Optional.empty()
                        : Optional.of(variants.get(random.nextInt(variants.size()))),
                lie.usualPercent() * random.nextInt(50, 151) / 100);
    }

    /** Empty unless the text is that name followed by details which suit the lie. */
    public static Optional<Tactic> parse(Lie lie, String name, String text) {
        Matcher details = DETAILS.matcher(text.startsWith(name) ? text.substring(name.length()) : "?");
        if (!details.matches()) {
            return Optional.empty();
        }
        String named = details.group("variant");
        String percent = details.group("percent");
        Optional<LieVariant> variant = lie.variants().stream()
                .filter(known -> known.toString().equals(named))
                .findFirst();
        return named != null && variant.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new Tactic(lie, variant, percent == null ? lie.usualPercent() : Integer.parseInt(percent)));
    }

    public Tactic with(LieVariant only) {
        return new Tactic(lie, Optional.of(only), percent);
    }

    public Tactic at(int otherPercent) {
        return new Tactic(lie, variant, otherPercent);
    }

    /** What follows the lie's name. It is empty for the usual tactic. */
    public String details() {
        return variant.map(only -> "/" + only).orElse("") + (percent == lie.usualPercent() ? "" : "@" + percent);
    }

    /** Its name in an {@link AdversaryPlan}. */
    public String switchName() {
        return lie.switchName() + details();
    }

    @Override
    public String toString() {
        return lie + details();
    }
}
