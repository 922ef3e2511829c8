package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvageRule;
import granary.runtime.Loopback;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** B1184. A holder's database has small pieces in a table file, large ones in a blob file, and both in its log. */
@Slow
class DatabaseSalvageTest {
    private static final NodeId HOLDER = new NodeId(Layer.STORAGE, 1);
    private static final int SECTOR_BYTES = 512;
    private static final byte[] STATE = {5};

    @TempDir
    Path dir;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Set<Disk.Entry> pieces = new HashSet<>();
    private NodeIdentity identity;
    private BadSectors sectors = new BadSectors();

    @BeforeEach
    void fill() {
        try (var net = new Loopback(dir)) {
            identity = net.identity(HOLDER);
        }
        for (int opening = 0; opening < 2; opening++) {
            try (DataFolder folder = DataFolder.hold(dir.resolve("sound"), Layer.STORAGE);
                    BlockingStore store = folder.open()) {
                for (int number = 0; number < 500; number++) {
                    Disk.Entry piece = piece(HOLDER.index(), number % 10 == 0 ? 4000 : 300);
                    pieces.add(piece);
                    store.apply(List.of(put(piece)), false);
                }
                store.apply(List.of(put(piece(HOLDER.index() + 1, 300)).put(STATE, new byte[100])), true);
            }
        }
    }

    /** A sector can touch two blobs, two table blocks of 4 KiB, or one log block of 32 KiB. */
    @ParameterizedTest
    @CsvSource({".blob, 2", ".sst, 26", ".log, 62", "MANIFEST, 0", "CURRENT, 0"})
    void aZeroedSectorCostsOnlyThePiecesThatShareItsChecksum(String kind, int mostLost) throws IOException {
        Path name = filesOf("sound/db").stream()
                .map(Path::getFileName)
                .filter(file -> file.toString().contains(kind))
                .findFirst()
                .orElseThrow();
        byte[] sound = Files.readAllBytes(dir.resolve("sound/db").resolve(name));
        int sectors = Math.ceilDiv(sound.length, SECTOR_BYTES);
        int lostInAll = 0;
        // A table's own index lies in its last twentieth.
        for (int sector = 0; sector < sectors - sectors / 20; sector += 1 + sectors / 12) {
            byte[] damaged = sound.clone();
            Arrays.fill(damaged, sector * SECTOR_BYTES, Math.min(sound.length, (sector + 1) * SECTOR_BYTES), (byte) 0);
            Files.write(copyDatabase().resolve(name), damaged);

            Set<Disk.Entry> kept = salvageCopy();

            assertThat(pieces.containsAll(kept)).isTrue();
            assertThat(pieces.size() - kept.size())
                    .as("lost to sector %d", sector)
                    .isBetween(0, mostLost);
            lostInAll += pieces.size() - kept.size();
        }
        assertThat(lostInAll).isGreaterThanOrEqualTo(mostLost);
    }

    @Test
    void piecesBetweenTwoDamagedBlocksOfATableAreKept() throws IOException {
        Path table = tableOfCopy();
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 5] ^= 1;
        bytes[bytes.length / 2] ^= 1;
        bytes[bytes.length * 4 / 5] ^= 1;
        Files.write(table, bytes);

        assertThat(pieces.size() - salvageCopy().size()).isBetween(3, 39);
    }

    @Test
    void neitherAFullDiskNorAStopNorMoreDamageAfterAnyFileLosesAPiece() throws IOException {
        var _ = copyDatabase();
        try (DataFolder folder = DataFolder.hold(dir.resolve("copy"), Layer.STORAGE)) {
            folder.setAside();
            for (int files = filesOf("sound/db").size(); files > 0; files--) {
                var _ = DamagedCopies.deleteUntilFree(folder.path(), Long.MAX_VALUE);
                try (DatabaseSalvage salvage = folder.salvage(new SalvageRule(identity))) {
                    assertThat(salvage.filesLeft()).isEqualTo(files);
                    salvage.salvageNextFile();
                }
            }
        }

        assertThat(salvageCopy()).isEqualTo(pieces);
        assertThat(dir.resolve("copy").toFile().list()).noneMatch(name -> name.startsWith("unsalvaged"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aBadSectorInATablesIndexOrFooterCostsNoPiece(int sectorsFromTheEnd) throws IOException {
        Path table = tableOfCopy();
        byte[] bytes = Files.readAllBytes(table);
        int from = bytes.length - sectorsFromTheEnd * SECTOR_BYTES;
        Arrays.fill(bytes, from, from + SECTOR_BYTES, (byte) 0);
        Files.write(table, bytes);

        assertThat(salvageCopy().size()).isEqualTo(pieces.size());
    }

    @Test
    void whatAnEarlierReleaseSetAsideIsSalvagedOnce() throws IOException {
        Files.move(copyDatabase(), dir.resolve("copy/damaged-first"));

        assertThat(salvageCopy().size()).isEqualTo(pieces.size());

        try (DataFolder folder = DataFolder.hold(dir.resolve("copy"), Layer.STORAGE)) {
            assertThat(folder.salvage(new SalvageRule(identity))).isNull();
        }
    }

    /** B2066. The same sector of every file fails. */
    @Test
    void aSectorThatCannotBeReadIsWaitedForAndThenCostsOnlyItsPieces() throws IOException {
        long badAt = 20_000;
        var nowNanos = new AtomicLong();
        sectors = new BadSectors(
                (file, into, at) -> {
                    if (at <= badAt && badAt < Math.min(file.size(), at + into.remaining())) {
                        throw new IOException("Input/output error");
                    }
                    return file.read(into, at);
                },
                nowNanos::get);
        var _ = copyDatabase();
        for (Path file : filesOf("copy/db")) {
            if (Files.size(file) > badAt) {
                assertThatThrownBy(() -> sectors.areIn(file)).hasMessageContaining("cannot be read");
            }
        }

        nowNanos.set(BadSectors.PATIENCE.toNanos());

        assertThat(pieces.size() - salvageCopy().size()).isBetween(3, 2 + 26 + 62);

        sectors = new BadSectors();
        assertThat(salvageCopy().size()).as("once the sector can be read again").isEqualTo(pieces.size());
    }

    /** Every key below the first block, however far, leads to that block. */
    @Test
    void piecesAfterADamagedFirstBlockAreKeptUpToTheNextDamage() throws IOException {
        Path table = tableOfCopy();
        byte[] bytes = Files.readAllBytes(table);
        Arrays.fill(bytes, 0, SECTOR_BYTES, (byte) 0);
        bytes[bytes.length * 4 / 5] ^= 1;
        Files.write(table, bytes);

        assertThat(pieces.size() - salvageCopy().size()).isBetween(2, 26);
    }

    @Test
    void anEarlierReleasesCopyThatCannotBeReadIsKeptAndHaltsNothing() throws IOException {
        Path aside = Files.move(copyDatabase(), dir.resolve("copy/damaged-first"));
        Files.createSymbolicLink(aside.resolve("999.sst"), dir.resolve("unmounted"));

        try (DataFolder folder = DataFolder.hold(dir.resolve("copy"), Layer.STORAGE);
                DatabaseSalvage salvage = folder.salvage(new SalvageRule(identity))) {
            assertThat(salvage).isNull();
            var _ = DamagedCopies.deleteUntilFree(folder.path(), Long.MAX_VALUE);
        }
        assertThat(aside).exists();
    }

    @Test
    void blobsAfterABadHeaderAreKeptAlthoughTheirTableIsLost() throws IOException {
        Files.delete(tableOfCopy());
        Path blobs = filesOf("copy/db").stream()
                .filter(file -> file.toString().endsWith(".blob"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(blobs);
        Arrays.fill(bytes, 0, SECTOR_BYTES, (byte) 0);
        Files.write(blobs, bytes);

        assertThat(salvageCopy().size())
                .as("the log's 500, and all of 50 blobs but one")
                .isEqualTo(549);
    }

    /** B2241. No peer may have the pieces that the salvage could not read. */
    @ParameterizedTest
    @ValueSource(strings = {".blob", ".sst", ".log"})
    void aFileThatWasNotSalvagedWholeOutlastsAFullDisk(String kind) throws IOException {
        var _ = copyDatabase();
        Path file = damageFileOfCopy(kind);
        byte[] damaged = Files.readAllBytes(file);
        var _ = salvageCopy();

        var _ = DamagedCopies.deleteUntilFree(dir.resolve("copy"), Long.MAX_VALUE);

        assertThat(dir.resolve("copy/damaged-first").resolve(file.getFileName()))
                .hasBinaryContent(damaged);
        assertThat(filesOf("copy/damaged-first"))
                .filteredOn(left -> left.toFile().length() > 0)
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "true, false, false, false",
        "false, true, true, false",
        "false, true, false, true",
        "false, false, true, true"
    })
    void suchAFileMayGoOnceTheNodeIsIntactOrHasNoRoomAndIntactPeers(
            boolean isIntact, boolean isCramped, boolean peersAreIntact, boolean stays) throws IOException {
        var _ = copyDatabase();
        var _ = damageFileOfCopy(".blob");
        var _ = salvageCopy();

        try (DataFolder folder = DataFolder.hold(dir.resolve("copy"), Layer.STORAGE)) {
            new UnreplacedFiles(folder, isCramped ? Long.MAX_VALUE : 0).review(isIntact, () -> peersAreIntact);
            var _ = DamagedCopies.deleteUntilFree(folder.path(), Long.MAX_VALUE);
        }

        assertThat(Files.exists(dir.resolve("copy/damaged-first"))).isEqualTo(stays);
    }

    /** B2066. */
    @Test
    void aFailureIsDamageOnceItsFileHasStayedUnreadable() throws IOException {
        Path table = tableOfCopy();
        long size = Files.size(table);
        var nowNanos = new AtomicLong();
        sectors = new BadSectors(
                (file, into, at) -> {
                    if (file.size() == size) {
                        throw new IOException("Input/output error");
                    }
                    return file.read(into, at);
                },
                nowNanos::get);

        try (DataFolder folder = DataFolder.hold(dir.resolve("copy"), Layer.STORAGE)) {
            assertThatThrownBy(() -> folder.requireReadableAfter("pread " + table, sectors))
                    .isInstanceOf(DiskFailedException.class);
            nowNanos.set(BadSectors.PATIENCE.toNanos());
            assertThatThrownBy(() -> folder.requireReadableAfter("pread " + table, sectors))
                    .isInstanceOf(DiskDamagedException.class);
        }
    }

    /** B2241. */
    @Test
    void aFileThatWasNotSalvagedWholeOutlastsLaterDamage() throws IOException {
        var _ = copyDatabase();
        var damaged = new HashSet<Bytes>();
        for (int time = 0; time < 4; time++) {
            damaged.add(Bytes.wrap(Files.readAllBytes(damageFileOfCopy(".blob"))));
            var _ = salvageCopy();
        }

        try (Stream<Path> files = Files.walk(dir.resolve("copy"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                damaged.remove(Bytes.wrap(Files.readAllBytes(file)));
            }
        }
        assertThat(damaged.size()).isZero();
    }

    private Path damageFileOfCopy(String kind) throws IOException {
        Path file = filesOf("copy/db").stream()
                .filter(each -> each.toString().endsWith(kind))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        return Files.write(file, bytes);
    }

    private Path tableOfCopy() throws IOException {
        var _ = copyDatabase();
        return filesOf("copy/db").stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .findFirst()
                .orElseThrow();
    }

    /** Returns every row of the new database. */
    private Set<Disk.Entry> salvageCopy() {
        var rule = new SalvageRule(identity);
        try (DataFolder folder = DataFolder.hold(dir.resolve("copy"), Layer.STORAGE)) {
            folder.setAside();
            for (DatabaseSalvage next = folder.salvage(rule, sectors);
                    next != null;
                    next = folder.salvage(rule, sectors)) {
                try (DatabaseSalvage salvage = next) {
                    while (salvage.filesLeft() > 0) {
                        salvage.salvageNextFile();
                    }
                    assertThat(folder.path().resolve(salvage.finish())).exists();
                }
            }
            try (BlockingStore store = folder.open()) {
                return new HashSet<>(store.scan(new byte[] {0}, new byte[] {100}, Integer.MAX_VALUE));
            }
        }
    }

    private Path copyDatabase() throws IOException {
        Folders.delete(dir.resolve("copy"));
        Path copy = Files.createDirectories(dir.resolve("copy/db"));
        for (Path file : filesOf("sound/db")) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        return copy;
    }

    private List<Path> filesOf(String folder) throws IOException {
        try (Stream<Path> files = Files.list(dir.resolve(folder))) {
            return files.toList();
        }
    }

    private Disk.Entry piece(int seat, int batchBytes) {
        var batch = new byte[batchBytes];
        random.nextBytes(batch);
        BatchCode code = identity.verifier().batches().code();
        BatchCode.Coded coded = code.encode(batch);
        long millis = 1_800_000_000_000L + 100L * pieces.size();
        var header = new BatchHeader(HOLDER, batchBytes, 1, coded.root(), millis, millis + 30_000);
        var key = new LayoutWriter()
                .u8(SalvageRule.PIECES_TABLE)
                .i64(header.expiryMillis())
                .put(header.id());
        var value = new LayoutWriter().put(header).u8(1).put(coded.pieces().get(code.pieceOf(seat, header.id())));
        return new Disk.Entry(Bytes.wrap(key.toArray()), Bytes.wrap(value.toArray()));
    }

    private static Writes put(Disk.Entry row) {
        return new Writes().put(row.key().array(), row.value().array());
    }
}
