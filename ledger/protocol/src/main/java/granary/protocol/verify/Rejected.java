package granary.protocol.verify;

/** The verdict on a value that failed verification, with the reason. */
public record Rejected<T>(Fault fault) implements Verdict<T> {}
