package granary.protocol.genesis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.Samples;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.OpeningAccounts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenesisTest {
    @TempDir
    Path folder;

    @Test
    void fullSizeHasTheThresholdsOfTheDesign() {
        Genesis full = Samples.genesis("full", 31, 60, 13);

        assertThat(List.of(full.ordering().faults(), full.ordering().quorum())).containsExactly(10, 21);
        assertThat(List.of(full.storage().faults(), full.storage().quorum(), full.piecesNeeded()))
                .containsExactly(20, 40, 20);
        assertThat(List.of(full.execution().faults(), full.execution().quorum()))
                .containsExactly(4, 5);
    }

    @Test
    void onlyShortVolumesAreInTheFileAndTheHash() {
        Genesis standard = Samples.GENESIS;
        Genesis shortened = standard.with(new Volumes(8));
        String json = GenesisFile.toJson(SignedGenesis.byNobody(shortened));

        assertThat(GenesisFile.toJson(SignedGenesis.byNobody(standard))).doesNotContain("volume_blocks");
        assertThat(shortened.encode()).startsWith(standard.encode()).endsWith(0, 0, 0, 8);
        assertThat(shortened.network()).hasToString("3f6437b7e3a550bf468923597d55879618cc7ec1e2754ed9a7d2e4369409c438");
        assertThat(GenesisFile.parse(json.getBytes(StandardCharsets.UTF_8))
                        .volumes()
                        .lastHeight(1))
                .isEqualTo(16);
        assertThatThrownBy(() -> new Volumes(0)).isInstanceOf(MalformedException.class);
    }

    @Test
    void pruningIsInTheFileAndTheHashAndNeedsAnHonestArchiver() {
        Genesis third = Samples.GENESIS.atVersion(3);
        Genesis pruned = third.with(new Pruning(List.of(0, 2), 60));
        String json = GenesisFile.toJson(SignedGenesis.byNobody(pruned));

        assertThat(third.terms().pruning().prunes()).isFalse();
        assertThat(pruned.network()).hasToString("580bf1298db0d4a0c64803944909544c4128641f089521614a92657678a5eb96");
        assertThat(GenesisFile.parse(json.getBytes(StandardCharsets.UTF_8))
                        .terms()
                        .pruning())
                .isEqualTo(new Pruning(List.of(0, 2), 60));
        assertThatThrownBy(() -> third.with(Pruning.withFirst(1, 60))).hasMessageContaining("at least 2 archivers");
        assertThatThrownBy(() -> third.with(Pruning.withFirst(5, 60))).hasMessageContaining("execution:4");
        assertThatThrownBy(() -> pruned.atVersion(2)).isInstanceOf(MalformedException.class);
    }

    @Test
    void warnsOfAMemberThatCanBreakALayerAlone() {
        assertThat(Samples.GENESIS.ownershipWarnings())
                .hasSize(3)
                .allMatch(warning -> warning.startsWith("Prairie Cooperative owns"));
    }

    @Test
    void aNodeMayMoveWithoutChangingTheNetwork() throws IOException {
        Genesis moved = GenesisFile.read(edited("127.0.0.1", "elevator.example"));

        assertThat(moved.network()).isEqualTo(Samples.GENESIS.network());
        assertThat(moved.seat(NodeId.storage(0)).host()).isEqualTo("elevator.example");
    }

    @Test
    void aBrokenFileIsNamedWithItsProblem() throws IOException {
        String key = Samples.GENESIS.ordering().key(0).toString();
        assertBroken(edited("300000", "300001"), "has been changed");
        assertBroken(edited("300000", "0"), "id window");
        assertBroken(edited("70000", "70001"), "has been changed");
        assertBroken(edited("63000", "62999"), "has been changed");
        assertBroken(edited("63000", "70001"), "add up to more than the capacity");
        assertBroken(edited("\"accounts\" : 100000", "\"accounts\" : 100001"), "has been changed");
        assertBroken(edited("\"holds\" : 20000", "\"holds\" : 20001"), "has been changed");
        assertBroken(edited("\"holds\" : 20000", "\"holds\" : -1"), "cannot be negative");
        assertBroken(edited("\"holds\" : 20000", "\"holds\" : 500000000"), "more than a billion records");
        assertBroken(edited("[ 0 ]", "[ 1 ]"), "has been changed");
        assertBroken(edited("[ 0 ]", "[ 6 ]"), "is no storage node");
        assertBroken(edited("\"tick_millis\" : 100", "\"tick_millis\" : 101"), "has been changed");
        assertBroken(edited("\"delay_millis\" : 50", "\"delay_millis\" : 51"), "has been changed");
        assertBroken(edited(key, "zz"), "64 hex digits");
        assertBroken(edited(key, Samples.GENESIS.ordering().key(1).toString()), "used twice");
        assertBroken(edited("\"name\"", "\"nome\""), "name");
        assertBroken(edited("]", ""), "is broken");
        assertBroken(folder.resolve("absent.json"), "there is no file");
    }

    @Test
    void otherOpeningAccountsAreRefused() throws IOException {
        Path genesisFile = folder.resolve("genesis.json");
        AccountsFile.writeBeside(Samples.ACCOUNTS, genesisFile);
        assertThat(AccountsFile.readBeside(Samples.GENESIS, genesisFile)).isEqualTo(Samples.ACCOUNTS);

        byte[] richer = Samples.ACCOUNTS.packed().array().clone();
        richer[richer.length - 3]++;
        AccountsFile.writeBeside(new OpeningAccounts(Bytes.wrap(richer)), genesisFile);

        assertThatThrownBy(() -> AccountsFile.readBeside(Samples.GENESIS, genesisFile))
                .isInstanceOf(MalformedException.class);
    }

    private Path edited(String from, String to) throws IOException {
        Path file = folder.resolve("genesis.json");
        GenesisFile.write(SignedGenesis.byNobody(Samples.GENESIS), file);
        return Files.writeString(file, Files.readString(file).replace(from, to));
    }

    private static void assertBroken(Path file, String problem) {
        assertThatThrownBy(() -> GenesisFile.read(file))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(file.toString())
                .hasMessageContaining(problem);
    }
}
