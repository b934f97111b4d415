/** Runs payments while nodes fail, and checks every answer. */
package dev.vatline.bench.chaos;
