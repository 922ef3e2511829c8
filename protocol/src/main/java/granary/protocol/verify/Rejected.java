package granary.protocol.verify;

public record Rejected<T>(Fault fault) implements Verdict<T> {}
