/*
 * Writes isal-vectors.csv with Intel's ISA-L, an implementation that shares nothing with ours:
 *
 *   apt-get install libisal-dev libssl-dev
 *   cc isal-vectors.c -lisal -lcrypto -o /tmp/isal-vectors && /tmp/isal-vectors > isal-vectors.csv
 *
 * The data is the top byte of each step of a 32-bit congruential generator seeded with the length.
 * The digest is the SHA-256 of all the pieces, in order.
 */
#include <isa-l/erasure_code.h>
#include <openssl/sha.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static void print_vector(int k, int n, int length) {
    int piece_length = (length + k - 1) / k;
    unsigned char *bytes = calloc(n, piece_length), *matrix = malloc(n * k), *tables = malloc(32 * n * k);
    unsigned char *pieces[256], digest[SHA256_DIGEST_LENGTH];

    uint32_t state = length;
    for (int i = 0; i < length; i++) {
        state = state * 1664525u + 1013904223u;
        bytes[i] = state >> 24;
    }
    for (int i = 0; i < n; i++) pieces[i] = bytes + i * piece_length;
    gf_gen_cauchy1_matrix(matrix, n, k);
    ec_init_tables(k, n - k, matrix + k * k, tables);
    ec_encode_data(piece_length, k, n - k, tables, pieces, pieces + k);

    SHA256(bytes, n * piece_length, digest);
    printf("%d,%d,%d,", k, n, length);
    for (int i = 0; i < SHA256_DIGEST_LENGTH; i++) printf("%02x", digest[i]);
    printf("\n");
    free(bytes), free(matrix), free(tables);
}

int main(void) {
    int codes[][2] = {{1, 3}, {2, 4}, {3, 7}, {20, 60}, {34, 100}, {86, 256}};
    int lengths[] = {1, 159, 500, 4096, 81921, 500003};
    printf("data_pieces,total_pieces,data_length,sha256_of_pieces\n");
    for (int c = 0; c < 6; c++)
        for (int l = 0; l < 6; l++) print_vector(codes[c][0], codes[c][1], lengths[l]);
}
