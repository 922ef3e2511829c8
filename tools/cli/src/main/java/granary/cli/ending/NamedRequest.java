package granary.cli.ending;

/** A command that is about a lasting name, unless a group of its options is an {@link OptionalName} that says otherwise. */
public interface NamedRequest {
    /** Whether the command only asks or checks, so that no earlier try of it can have done anything. */
    default boolean neverSends() {
        return false;
    }
}
