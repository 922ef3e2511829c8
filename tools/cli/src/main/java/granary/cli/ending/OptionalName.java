package granary.cli.ending;

import java.util.List;

/** A group of options by which a request may be given a lasting name. Without them it gets one when it is sent. */
public interface OptionalName {
    /**
     * Looks only at the command line, and never at a clock, a folder or a cache.
     *
     * @param misread all the words of a line that could not be parsed, and otherwise none
     */
    boolean mayBeNamed(List<String> misread);
}
