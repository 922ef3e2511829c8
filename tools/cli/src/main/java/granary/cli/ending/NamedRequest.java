package granary.cli.ending;

/** A command that is about a lasting name, unless a group of its options is an {@link OptionalName} that says otherwise. */
public interface NamedRequest {}
