package granary.testbed.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FaultFileTest {
    @TempDir
    Path folder;

    @Test
    void readsEveryKindOfTargetInOrderOfTime() throws IOException {
        assertThat(read("9000,wipe,storage:0-18,100\n0,kill,ordering:leader,0\n5,isolate,disperser:2,7"))
                .containsExactly(
                        new PlannedFault(0, NodeFault.KILL, new FaultTarget.Leader(), 0),
                        new PlannedFault(5, NodeFault.ISOLATE, new FaultTarget.Range(TargetRole.DISPERSER, 2, 2), 7),
                        new PlannedFault(9000, NodeFault.WIPE, new FaultTarget.Range(TargetRole.STORAGE, 0, 18), 100));
    }

    @Test
    void theLeaderMayTakeOthersWithIt() throws IOException {
        assertThat(read("0,pause,ordering:leader+9,5").getFirst().target())
                .isEqualTo(new FaultTarget.Leader(9))
                .hasToString("ordering:leader+9");
    }

    @Test
    void linksOfNodesAndMembersCanBeSlowed() throws IOException {
        assertThat(read("0,delay:30,disperser:0-18,5\n5,throttle:50,member:31-44,7"))
                .containsExactly(
                        new PlannedFault(
                                0, new LinkFault.Delay(30), new FaultTarget.Range(TargetRole.DISPERSER, 0, 18), 5),
                        new PlannedFault(5, new LinkFault.RateLimit(50), new FaultTarget.MemberRange(31, 44), 7));
    }

    @Test
    void aMemberTellsTheLiesOfADisperser() throws IOException {
        PlannedFault fault = read("0,lie:flood,member:43-44,5").getFirst();

        assertThat(fault.action()).isEqualTo(new LieFault(Lie.FLOOD));
        assertThat(fault.target().members()).containsExactly(43, 44);
    }

    @Test
    void theDispersersInUseAreStruckFirstAndThenOtherHolders() throws IOException {
        Genesis genesis = new TestGenesis(NetworkSize.FULL).genesis();

        assertThat(read("0,kill,disperser:0-18,5").getFirst().target().candidates(genesis))
                .startsWith(genesis.dispersers().toArray(NodeId[]::new))
                .doesNotHaveDuplicates()
                .hasSize(19);
    }

    @Test
    void aLieMayNameOneOfItsVariantsAndAPercentage() throws IOException {
        FaultAction action = read("0,lie:stall/hide@70,ordering:1,5").getFirst().action();

        assertThat(action)
                .isEqualTo(new LieFault(
                        Tactic.usual(Lie.STALL).with(LieVariant.HIDE).at(70)));
        assertThat(action.word()).isEqualTo("lie:stall/hide@70");
        assertThatThrownBy(() -> read("0,lie:stall/scatter,ordering:1,5")).hasMessageContaining("action");
    }

    @ParameterizedTest
    @EnumSource
    void theTargetDecidesWhichLieANameMeans(Lie told) throws IOException {
        var lie = new LieFault(told);
        assertThat(read("0," + lie.word() + "," + lie.role() + ":1,5")
                        .getFirst()
                        .action())
                .isEqualTo(lie);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0,explode,storage:0,5|action must be one of kill",
                "0,lie:false-root,ordering:0,5|lie:equivocate",
                "0,kill,storage:60,5|within storage:0-59",
                "0,kill,execution:5-3,5|rising range",
                "0,kill,storage:leader,5|target must be like",
                "0,kill,ordering:leader+31,5|at most ordering:leader+30",
                "0,kill,client:0,5|target must be like",
                "0,delay:5,member:44-45,5|within member:0-44",
                "0,kill,member:0,5|lie:flood, lie:hoard, delay:MS or throttle:MBIT",
                "0,throttle:0,storage:0,5|action must be",
                "0,delay:-1,storage:0,5|action must be",
                "-1,kill,storage:0,5|at_ms must be between",
                "0,kill,storage:0,|duration_ms must be",
                "0,kill,storage:0|expected the 4 fields"
            })
    void namesTheMalformedLine(String line, String problem) {
        assertThatThrownBy(() -> read("0,kill,storage:0,5\n" + line))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("line 3: ")
                .hasMessageContaining(problem);
    }

    private List<PlannedFault> read(String lines) throws IOException {
        Path file = Files.writeString(folder.resolve("faults.csv"), "at_ms,action,target,duration_ms\n" + lines);
        return FaultFile.read(file, NetworkPlan.Size.FULL::of);
    }
}
