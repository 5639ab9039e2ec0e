package io.cutcheck.cluster.keeper.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;

/** RocksDB's settings. It takes the cache and two write buffers, however many rows there are. */
final class RocksTuning {
  private static final long CACHE_BYTES = 128 << 20;
  private static final long WRITE_BUFFER_BYTES = 32 << 20;
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int OPEN_FILES = 512;

  /** All databases of the process share these, for as long as it runs. */
  private static final Cache CACHE = new LRUCache(CACHE_BYTES, 2, false, 0.5);

  private static final Filter FILTER = new BloomFilter(10);
  private static final CompressionOptions FASTEST =
      new CompressionOptions().setLevel(1).setEnabled(true);

  /** Each table has files of its own, so that compacting one does not rewrite its neighbours. */
  private static final SstPartitionerFactory BY_TABLE = new SstPartitionerFixedPrefixFactory(6);

  private RocksTuning() {}

  static Options options() {
    // Indexes and filters grow with the rows, so they are cached in small parts like the data.
    var tables =
        new BlockBasedTableConfig()
            .setBlockCache(CACHE)
            .setBlockSize(BLOCK_BYTES)
            .setFilterPolicy(FILTER)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setPinTopLevelIndexAndFilter(true);
    return new Options()
        .setSstPartitionerFactory(BY_TABLE)
        .setTableFormatConfig(tables)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        // Most of a row's entropy is in hexadecimal hashes, which LZ4 can't shorten.
        .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
        .setBottommostCompressionOptions(FASTEST)
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(2)
        .setMemtablePrefixBloomSizeRatio(0.05)
        .setMemtableWholeKeyFiltering(true)
        .setMaxOpenFiles(OPEN_FILES)
        // ZooKeeper and the archive sync on the same disk, and must not queue behind a whole file.
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(1 << 20)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0);
  }
}
