package granary.cli.ending;

import granary.cli.terminal.UserFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Writes the receipt or the report of something that cannot be undone. */
public final class ResultFile {
    private ResultFile() {}

    /** Does nothing if the user named no file. If it cannot be written, the command fails, and still shows its result. */
    public static void write(@Nullable Path file, AtomicFile.Text text, Object result, String forPeople) {
        try {
            if (file != null) {
                UserFiles.writeOrFail(file, text);
            }
        } catch (SetupException e) {
            throw new UnfinishedException(String.valueOf(e.getMessage()), result, forPeople);
        }
    }
}
