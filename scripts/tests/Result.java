import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * How a part ended.
 *
 * @param excerpt the lines of its log that say why it failed
 */
record Result(Part part, int passed, int failed, int skipped, List<String> excerpt) {
    private static final int EXCERPT_LINES = 80;

    /** A test's name, and the start of the indented lines that follow it. */
    private static final Pattern FAILURE =
            Pattern.compile("^.* :: FAILED$(?:\\n\\t.*){0," + EXCERPT_LINES + "}", Pattern.MULTILINE);

    static Result of(Part part, boolean exitedWithZero, String log) {
        List<String> lines = log.lines().toList();
        List<String> end = lines.subList(Math.max(0, lines.size() - EXCERPT_LINES), lines.size());
        if (part.kind() != Part.Kind.JUNIT) {
            int skipped = (int) lines.stream()
                    .filter(line -> line.startsWith("granary: skipped"))
                    .count();
            return new Result(part, exitedWithZero && skipped == 0 ? 1 : 0, exitedWithZero ? 0 : 1, skipped, end);
        }
        // A JVM that crashed, or that a test ended, has printed no counts, whatever its exit code is.
        boolean isSound = exitedWithZero && log.contains("Test run finished after");
        int failed = Math.max(count(log, "(?:tests|containers) failed"), isSound ? 0 : 1);
        List<String> failures =
                FAILURE.matcher(log).results().map(MatchResult::group).toList();
        return new Result(
                part,
                count(log, "tests successful"),
                failed,
                count(log, "tests skipped|(?:tests|containers) aborted"),
                failures.isEmpty() ? end : failures);
    }

    private static int count(String log, String what) {
        return Pattern.compile("^\\[ *(\\d+) (?:" + what + ") *]$", Pattern.MULTILINE)
                .matcher(log)
                .results()
                .mapToInt(found -> Integer.parseInt(found.group(1)))
                .sum();
    }
}
