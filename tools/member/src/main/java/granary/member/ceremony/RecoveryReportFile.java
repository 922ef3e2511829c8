package granary.member.ceremony;

import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.VoteMark.Stamp;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** Reads and writes the file that carries one stopped orderer's report to the other operators of a joint recovery. */
public final class RecoveryReportFile {
    /** A report that is left over from an earlier recovery names too low a view, and must not be used again. */
    private static final Duration LIFETIME = Duration.ofHours(24);

    record Document(
            String network,
            int orderer,
            long certifiedView,
            boolean whole,
            long markIncarnation,
            long markCount,
            long madeAtMillis) {}

    private RecoveryReportFile() {}

    public static void write(Genesis genesis, Report report, Instant now, Path file) {
        PublicFiles.writeJson(file, documentOf(genesis, report, now));
    }

    static Document documentOf(Genesis genesis, Report report, Instant now) {
        return new Document(
                genesis.network().toString(),
                report.node().index(),
                report.certifiedView(),
                report.whole(),
                report.marked().incarnation(),
                report.marked().count(),
                now.toEpochMilli());
    }

    public static Report read(Genesis genesis, Instant now, Path file) {
        return PublicFiles.readJson(file, "report", Document.class, document -> reportIn(document, genesis, now));
    }

    static Report reportIn(Document document, Genesis genesis, Instant now) {
        MalformedException.require(
                document.network().equals(genesis.network().toString()), "it is for another network");
        MalformedException.require(
                document.orderer() >= 0 && document.orderer() < Committee.MAX_SIZE, "it is no orderer's");
        MalformedException.require(
                Instant.ofEpochMilli(document.madeAtMillis()).isAfter(now.minus(LIFETIME)),
                "it is over a day old. Its operator must make a new one");
        return new Report(
                NodeId.ordering(document.orderer()),
                document.certifiedView(),
                document.whole(),
                new Stamp(document.markIncarnation(), document.markCount()));
    }
}
