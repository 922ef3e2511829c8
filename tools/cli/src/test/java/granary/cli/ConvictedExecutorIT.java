package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An executor signs false roots, and goes on saying that it is ready. */
@Timeout(300)
class ConvictedExecutorIT {
    @Test
    void statusCountsItAmongTheFaultsOfItsLayer(@TempDir Path dir) {
        var granary = new Terminal(dir);
        try {
            granary.offline("up --liars --accounts 100").done();
            granary.offline("node lie execution:3 false-root").done();
            JsonNode status;
            do {
                granary.run("transfer --from 1 --to 2 --amount 1").done();
                status = granary.offline("status").done();
            } while (status.get("convicted").isEmpty());

            assertThat(status.get("convicted").valueStream().map(JsonNode::asString))
                    .containsExactly("execution:3");
            assertThat(status.at("/layers/2/faults_to_spare").asInt()).isLessThanOrEqualTo(0);
        } finally {
            granary.offline("down").done();
        }
    }
}
