package granary.client;

import granary.protocol.chain.Handover;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Reads the published handovers, and the proofs under their keys. */
final class EpochVectors {
    static final Path VECTORS = Path.of("../..", "docs", "vectors");
    static final Verifier FOUNDING = new Verifier(GenesisFile.read(VECTORS.resolve("genesis.json")), Ed25519.SCHEME);
    static final List<Row> ROWS = read();

    record Row(String query, String name, String verdict, String known, String subject, String proof) {
        LayoutReader in() {
            return new LayoutReader(HexFormat.of().parseHex(proof));
        }

        Transaction transaction() {
            return Transaction.parse(Bytes.wrap(HexFormat.of().parseHex(subject)));
        }
    }

    private EpochVectors() {}

    static Row row(String query, String name) {
        return ROWS.stream()
                .filter(row -> row.query().equals(query) && row.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static Verifier knowing(String names) {
        return FOUNDING.after(Stream.of(names.split(" ", -1))
                        .filter(name -> !name.isEmpty())
                        .map(name -> LayoutReader.decode(HexFormat.of().parseHex(hexOf(name)), Handover::read))
                        .toList())
                .orThrow()
                .value();
    }

    static String hexOf(String handover) {
        return row("handovers", handover).proof().substring(2);
    }

    private static List<Row> read() {
        try {
            return Files.readAllLines(VECTORS.resolve("epochs.csv")).stream()
                    .skip(1)
                    .map(line -> line.split(",", -1))
                    .map(cells -> new Row(cells[0], cells[1], cells[2], cells[3], cells[4], cells[5]))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
