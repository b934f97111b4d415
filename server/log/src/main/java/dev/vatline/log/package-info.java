/** One replica of a kernel: its Raft member, its log and its rows. */
package dev.vatline.log;
