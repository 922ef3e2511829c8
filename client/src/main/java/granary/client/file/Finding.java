package granary.client.file;

/** What checking a file against genesis found. */
public sealed interface Finding<T> {
    record Genuine<T>(T file) implements Finding<T> {}

    record NotGenuine<T>(String reason) implements Finding<T> {}
}
