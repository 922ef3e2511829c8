package granary.member.ceremony;

import granary.ordering.vote.FinalitySurvey;
import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.chain.ChainSegment;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.LastFinal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Reads and writes the file that carries a {@link FinalitySurvey} to the operators of a joint recovery. It repeats the
 * reports after which the survey was made, because an earlier survey would name too low a block.
 */
public final class FinalitySurveyFile {
    record Seen(String node, long height, String block, boolean complete) {}

    /** @param base the base with its finalization, in hexadecimal, or empty for block 0 */
    record Document(List<RecoveryReportFile.Document> reports, List<Seen> answers, String base) {}

    private FinalitySurveyFile() {}

    public static void write(Genesis genesis, List<Report> reports, FinalitySurvey survey, Instant now, Path file) {
        List<Seen> answers = survey.answers().entrySet().stream()
                .map(answer -> new Seen(
                        answer.getKey().toString(),
                        answer.getValue().height(),
                        answer.getValue().block().toString(),
                        answer.getValue().complete()))
                .toList();
        ChainSegment base = survey.base();
        PublicFiles.writeJson(
                file,
                new Document(
                        reports.stream()
                                .map(report -> RecoveryReportFile.documentOf(genesis, report, now))
                                .toList(),
                        answers,
                        base == null ? "" : HexFormat.of().formatHex(base.encode())));
    }

    public static FinalitySurvey read(Genesis genesis, List<Report> reports, Instant now, Path file) {
        return PublicFiles.readJson(file, "survey", Document.class, document -> {
            Set<Report> madeAfter = document.reports().stream()
                    .map(report -> RecoveryReportFile.reportIn(report, genesis, now))
                    .collect(Collectors.toSet());
            MalformedException.require(madeAfter.equals(Set.copyOf(reports)), "it was made for other reports");
            var answers = new TreeMap<NodeId, LastFinal>();
            for (Seen seen : document.answers()) {
                answers.put(
                        NodeId.parse(seen.node()),
                        new LastFinal(
                                0,
                                seen.height(),
                                Hash.at(PublicFiles.bytes(seen.block(), Hash.BYTES, "a block's hash"), 0),
                                seen.complete()));
            }
            byte[] base = PublicFiles.bytes(document.base(), document.base().length() / 2, "the base");
            return new FinalitySurvey(answers, base.length == 0 ? null : LayoutReader.decode(base, ChainSegment::read));
        });
    }
}
