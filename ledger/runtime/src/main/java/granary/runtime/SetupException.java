package granary.runtime;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Thrown for a setup problem that the operator must put right: a file, a folder, a port or an option. The message says
 * what, in full.
 */
public class SetupException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public SetupException(String problem) {
        super(problem);
    }

    public SetupException(String problem, Throwable cause) {
        super(problem, cause);
    }

    /** Thrown if the disk would not take what was written, so that neither the usage nor the input is at fault. */
    public static final class Unwritten extends SetupException {
        private static final long serialVersionUID = 1L;

        public Unwritten(String problem, Throwable cause) {
            super(problem, cause);
        }
    }

    /** Says why a file cannot be written. Unless its name is at fault, the disk is. */
    public static SetupException unwritable(Path file, IOException cause) {
        String problem = "cannot write " + file + ": " + cause;
        boolean isMisnamed = cause instanceof NoSuchFileException
                || cause instanceof AccessDeniedException
                || cause instanceof FileAlreadyExistsException
                || Files.isDirectory(file)
                || !Files.isDirectory(file.toAbsolutePath().resolveSibling(""));
        return isMisnamed ? new SetupException(problem, cause) : new Unwritten(problem, cause);
    }

    /** Says why a file that the user named cannot be read. */
    public static SetupException unreadable(Path file, IOException cause) {
        return new SetupException(
                switch (cause) {
                    case NoSuchFileException _ -> "there is no file " + file;
                    case CharacterCodingException _ -> file + " is not UTF-8 text. Save it as UTF-8";
                    default -> "cannot read " + file + ": " + cause;
                },
                cause);
    }
}
