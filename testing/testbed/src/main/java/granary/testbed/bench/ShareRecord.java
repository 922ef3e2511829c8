package granary.testbed.bench;

import granary.protocol.crypto.Hash;
import granary.testbed.bench.drive.ReceiptChecker;
import granary.testbed.bench.load.MemberShare;
import granary.testbed.bench.measure.ClockOffsets;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.ShareLogFile;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.measure.Usage;
import granary.testbed.bench.report.RecordFiles;
import granary.testbed.bench.report.RunRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that one load machine saw, but for its transfers, which are too many for JSON and get a file of their own.
 *
 * @param terms all that the machines of one run must agree on
 */
record ShareRecord(
        MemberShare share,
        Terms terms,
        RunRecord.Start start,
        List<ReadRecord> reads,
        Usage usage,
        long signatures,
        double meanSigningMillis,
        RunRecord.End end,
        SortedMap<Long, Hash> sealedRoots,
        List<ClockOffsets.Offset> offsets,
        List<String> violations) {
    private static final String FILE = "share.json.gz";

    record Terms(
            Hash network, Instant zero, String load, long loadMicros, double warmUpSeconds, int transactionBytes) {}

    static ShareRecord of(
            BenchOptions options,
            StartBarrier rendezvous,
            RunRecord run,
            ReceiptChecker receiptChecker,
            List<ClockOffsets.Offset> offsets) {
        RunRecord.Measured measured = run.measured();
        var terms = new Terms(
                run.genesis().network(),
                rendezvous.zero(),
                options.source().toString(),
                measured.loadMicros(),
                options.warmUpSeconds().orElse(-1.0),
                run.transactionBytes());
        return new ShareRecord(
                rendezvous.share(),
                terms,
                run.start(),
                measured.reads(),
                measured.usage(),
                measured.signatures(),
                measured.meanSigningMillis(),
                withoutFaults(run.end()),
                receiptChecker.sealedRoots(),
                offsets,
                receiptChecker.violations());
    }

    /** A share knows only the faults that it applied itself, so the merge is told of them all. */
    private static RunRecord.End withoutFaults(RunRecord.End end) {
        return new RunRecord.End(List.of(), end.notReady(), end.balances(), end.roots(), end.usage(), end.sideLoad());
    }

    static Path transfersIn(Path folder) {
        return folder.resolve("transfers.bin");
    }

    static void clear(Path folder) throws IOException {
        RecordFiles.clear(folder);
        Files.deleteIfExists(folder.resolve(FILE));
    }

    static ShareRecord read(Path folder) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(folder.resolve(FILE)))) {
            return JsonMapper.shared().readValue(in, ShareRecord.class);
        } catch (JacksonException e) {
            throw new IOException(folder.resolve(FILE) + ": " + e.getOriginalMessage(), e);
        }
    }

    void write(TransferLog transfers, Path folder) throws IOException {
        ShareLogFile.write(transfers, transfersIn(folder));
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(FILE)))) {
            JsonMapper.shared().writeValue(out, this);
        }
    }
}
