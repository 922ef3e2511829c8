package granary.architecture;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every timer, rate and bound is explained where it is declared, and {@code docs/parameters.md} is made from that. */
class ParametersTest {
    private static final Path PAGE = Path.of("../..", "docs", "parameters.md");
    private static final String REWRITE = "./granary test -Dgranary.rewriteParameters=true ParametersTest";
    private static final String MARK = "<!-- The rest is generated: " + REWRITE + " -->\n";
    private static final List<ParameterTable> TABLES = List.of(
            new ParameterTable("Storage", "storage", ".*"),
            new ParameterTable("Ordering", "ordering", ".*"),
            new ParameterTable("Execution", "execution", "(?!\\.ledger|\\.index\\.store).*"),
            new ParameterTable("The client", "client", "(\\.(peer|submit|outcome|read))?"),
            new ParameterTable("Dispersing and following", "protocol", "\\.(dispersal|follow.*|stripe)"),
            new ParameterTable("Membership", "protocol", "\\.membership"));

    @Test
    void thePageIsWhatTheCodeGives() throws IOException {
        String page = Files.readString(PAGE);
        assertThat(page).contains(MARK);
        String generated = page.substring(0, page.indexOf(MARK))
                + MARK
                + TABLES.stream().map(ParameterTable::markdown).collect(joining());
        if (Boolean.getBoolean("granary.rewriteParameters")) {
            Files.writeString(PAGE, generated);
        }

        assertThat(Files.readString(PAGE).equals(generated))
                .withFailMessage("docs/parameters.md is stale. Rewrite it with: %s", REWRITE)
                .isTrue();
    }

    @Test
    void everyConstantHasJavadoc() {
        assertThat(TABLES.stream().flatMap(ParameterTable::constantsWithoutJavadoc))
                .as("constants whose meaning no Javadoc gives")
                .isEmpty();
    }
}
