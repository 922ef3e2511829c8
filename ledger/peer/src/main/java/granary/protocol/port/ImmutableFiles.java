package granary.protocol.port;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The port to the files in which a node keeps closed history. A file is written once, as a {@link Draft}, and is then only
 * read, replaced whole, or deleted. Every part of it has a checksum, and damage costs only the parts that it touches.
 *
 * <p>The files outlive a damaged {@link Disk}, so an empty disk may have files beside it. An old copy of either may also lie
 * beside a newer one of the other.
 *
 * <p>Every call blocks, and belongs in a background task. A write that fails ends the machine, as a write to the disk does.
 */
public interface ImmutableFiles {
    /** Names a file. The kind is a word in lower case, which names a series of them. */
    record Name(String kind, long number) implements Comparable<Name> {
        /** How many copies of one file can be set aside. */
        public static final int COPIES = 1000;

        private static final String ASIDE = "-aside";

        public Name {
            if (number < 0 || kind.isEmpty() || !kind.chars().allMatch(c -> (c >= 'a' && c <= 'z') || c == '-')) {
                throw new IllegalArgumentException("no file can be called " + kind + " " + number);
            }
        }

        /** Names a copy of this file that was set aside. */
        public Name aside(int copy) {
            return new Name(kind + ASIDE, number * COPIES + copy);
        }

        /** Returns the name under which the file was written. */
        public Name original() {
            return kind.endsWith(ASIDE)
                    ? new Name(kind.substring(0, kind.length() - ASIDE.length()), number / COPIES)
                    : this;
        }

        @Override
        public int compareTo(Name other) {
            int byKind = kind.compareTo(other.kind);
            return byKind != 0 ? byKind : Long.compare(number, other.number);
        }

        @Override
        public String toString() {
            return kind + " " + number;
        }
    }

    /** One version of a file, which stays readable if the file is replaced or deleted. Only one task uses it at a time. */
    interface Reader extends AutoCloseable {
        /** A file that is there, or may be, and cannot be opened just now. */
        Reader UNAVAILABLE = new Reader() {
            @Override
            public long length() {
                return 1;
            }

            @Override
            public byte @Nullable [] read(long offset, int length) {
                return null;
            }

            @Override
            public boolean isAvailable() {
                return false;
            }

            @Override
            public void close() {}
        };

        /** A file that has been cut short or added to has a wrong length, and its last bytes then read as damaged. */
        long length();

        /** Returns null if any of these bytes is damaged, or is not in the file. */
        byte @Nullable [] read(long offset, int length);

        /**
         * Is false if the file could not be opened, or if a read has failed that may yet succeed. The bytes then read as damaged, but may
         * be sound, so the file must not be replaced.
         */
        default boolean isAvailable() {
            return true;
        }

        @Override
        void close();
    }

    /**
     * A file that is being written, by one task after another. Nobody else sees it, and a crash deletes it. To move data,
     * append it, {@link #sync} it, check what is read back, {@link #publish} it, and only then delete the source.
     */
    interface Draft {
        void append(byte[] bytes);

        /** Ends the contents, which must not be empty, and syncs them. The caller closes the reader. */
        Reader sync();

        /**
         * Gives the synced draft its name, in place of any file that has it, and returns once that will survive a loss of
         * power. A crash before then leaves the old file or the new one.
         */
        void publish();

        /** Deletes the draft, unless it has been published. */
        void discard();
    }

    /** Returns null only if the file is known to be absent. A file that is found will survive a loss of power. */
    @Nullable
    Reader open(Name name);

    Draft create(Name name);

    /** Gives the file the name of that {@linkplain Name#aside copy}, under which it can still be read, so that replacing it does not destroy it. */
    void setAside(Name name, int copy);

    /** A crash may bring the file back. */
    void delete(Name name);

    /** The numbers of the files of this kind with {@code from <= number < until}, in rising order. */
    List<Long> numbers(String kind, long from, long until);

    /** The highest number of any file of this kind. */
    OptionalLong last(String kind);

    /** Whether so many more bytes would still leave the {@link Disk} the room that it needs to go on. Asking changes nothing. */
    boolean hasRoomFor(long bytes);
}
