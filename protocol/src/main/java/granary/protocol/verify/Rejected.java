package granary.protocol.verify;

/** A value that failed its checks, and why. */
public record Rejected<T>(Fault fault) implements Verdict<T> {}
