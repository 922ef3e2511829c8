package granary.client.file;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CsvCellTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INV-42 a+b   | INV-42 a+b
            =1+1         | '=1+1
            ` @SUM(A1)`  | `' @SUM(A1)`
            -5           | '-5
            'kept        | ''kept
            a;+1; b      | a;'+1; b
            a,=1         | "a,=1"
            "=1          | "'""=1"
            """)
    void noCellStartsAFormulaOrBreaksItsRow(String text, String cell) {
        assertThat(CsvCell.of(text)).isEqualTo(cell);
    }
}
