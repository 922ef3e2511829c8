package granary.migrate;

import granary.backoffice.runs.Payment;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.References;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The file {@code NAME.run}, in which release 0.2 kept the path and the rows of a run's file. */
record OldManifest(String name, List<Payment> payments) {
    private static final String SUFFIX = ".run";

    static List<OldManifest> allIn(Path folder) {
        if (Files.notExists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .map(OldManifest::read)
                    .toList();
        } catch (IOException e) {
            throw SetupException.unreadable(folder, e);
        }
    }

    private static OldManifest read(Path file) {
        String name = file.getFileName().toString();
        try {
            return LayoutReader.decode(Files.readAllBytes(file), in -> {
                var _ = in.sized();
                // When it was written, and whether the run had finished.
                in.skip(Long.BYTES + 1);
                return new OldManifest(
                        name.substring(0, name.length() - SUFFIX.length()), in.each(in.i32(), OldManifest::payment));
            });
        } catch (IOException | MalformedException e) {
            throw new SetupException(
                    "cannot read %s: %s. Move it away: its run will still not pay again"
                            .formatted(file, e.getMessage()),
                    e);
        }
    }

    private static Payment payment(LayoutReader in) {
        return new Payment(
                new Operation.Transfer(in.i64(), in.i64(), in.i64()), References.read(in), Bytes.wrap(in.sized()));
    }
}
