package granary.testbed.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import granary.client.file.EvidenceFile;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.localnet.Plans;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.SignedGenesis;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.testbed.bench.fault.FaultFile;
import granary.testbed.bench.load.TraceFile;
import granary.testbed.sim.NetworkSize;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The files that people edit, or are handed by others. */
final class TextFiles {
    private static final Path SCRATCH = newScratchFile();

    static final Target GENESIS = Target.decoder(
            () -> List.of(written(Recording.ONE.verifier.genesis())),
            MalformedException.class,
            TextFiles::checkGenesis);

    static final Target RECEIPT = Target.decoder(
            () -> text(Recording.ONE.receipt.toJson(Recording.ONE.verifier.genesis())),
            MalformedException.class,
            TextFiles::checkReceipt);

    static final Target EVIDENCE = Target.decoder(
            () -> text(new EvidenceFile(Recording.ONE.evidence).toJson(Recording.ONE.verifier.genesis())),
            MalformedException.class,
            input -> EvidenceFile.check(new String(input, UTF_8), Recording.ONE.verifier));

    static final Target KEY = Target.decoder(
            () -> text("0f".repeat(KeyFile.BYTES) + "\n"),
            SetupException.class,
            input -> assertThat(KeyFile.read(holding(input))).hasSize(KeyFile.BYTES));

    static final Target PLAN = Target.decoder(
            () -> text("{\"size\":\"small\",\"accounts\":100,\"opening_balance\":5,\"signing\":\"each\"}"),
            SetupException.class,
            input -> assertThat(Plans.read(holding(input))).isNotNull());

    static final Target TRACE = Target.decoder(
            () -> text("at_us,id,from,to,amount,after\n0,1,2,3,4,\n5,99999999999999999999,3,2,1,1\n9,1,2,3,4,1\n"),
            SetupException.class,
            input -> TraceFile.read(holding(input)));

    static final Target FAULTS = Target.decoder(
            () -> text("at_ms,action,target,duration_ms\n0,kill,storage:0-18,5\n7,pause,ordering:leader,0\n"
                    + "3,lie:false-root,execution:3,10\n"),
            SetupException.class,
            input -> FaultFile.read(holding(input), NetworkSize.FULL::of));

    private TextFiles() {}

    private static byte[] written(Genesis genesis) {
        try {
            GenesisFile.write(SignedGenesis.byNobody(genesis), SCRATCH);
            return Files.readAllBytes(SCRATCH);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkGenesis(byte[] json) {
        Genesis genesis = GenesisFile.parse(json);
        assertThat(JsonMapper.shared().readTree(json).path("network").asString())
                .isEqualTo(genesis.network().toString());
        assertThatCode(() -> assertThat(GenesisFile.parse(written(genesis)).network())
                        .isEqualTo(genesis.network()))
                .doesNotThrowAnyException();
    }

    private static void checkReceipt(byte[] json) {
        if (ReceiptFile.check(new String(json, UTF_8), Recording.ONE.verifier)
                instanceof FileVerdict.Genuine<ReceiptFile>(ReceiptFile believed)) {
            assertThat(believed).isEqualTo(Recording.ONE.receipt);
        }
    }

    private static List<byte[]> text(String text) {
        return List.of(text.getBytes(UTF_8));
    }

    private static Path holding(byte[] contents) {
        try {
            return Files.write(SCRATCH, contents);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path newScratchFile() {
        try {
            Path file = Files.createTempFile("granary-fuzz", null);
            file.toFile().deleteOnExit();
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
