package granary.localnet;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JavaCommandTest {
    @Test
    void onlyACrowdedMachineRunsItsExecutorsFirst() throws IOException {
        int usual = nicenessOf(Layer.EXECUTION, 12);

        assertThat(nicenessOf(Layer.STORAGE, 12)).isEqualTo(usual);
        assertThat(nicenessOf(Layer.EXECUTION, 104)).isEqualTo(usual);
        assertThat(nicenessOf(Layer.STORAGE, 104)).isEqualTo(Math.min(19, usual + 5));
        assertThat(nicenessOf(Layer.ORDERING, 104)).isEqualTo(Math.min(19, usual + 5));
    }

    private static int nicenessOf(Layer layer, int nodesOnMachine) throws IOException {
        var words = new ArrayList<>(JavaCommand.priorityOf(layer, nodesOnMachine));
        words.addAll(List.of("sh", "-c", "ps -o nice= -p $$"));
        try (var output = new ProcessBuilder(words).start().inputReader()) {
            return Integer.parseInt(output.readAllAsString().strip());
        }
    }
}
