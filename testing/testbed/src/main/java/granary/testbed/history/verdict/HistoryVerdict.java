package granary.testbed.history.verdict;

import java.util.List;

/**
 * What a record shows, and what it cannot.
 *
 * @param violations the first few of each promise
 * @param notJudged each check that the record is too incomplete for, and why. That breaks no promise, and proves none.
 */
public record HistoryVerdict(List<HistoryViolation> violations, List<String> notJudged) {}
