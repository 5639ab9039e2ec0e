<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutcheck</groupId>
    <artifactId>cutcheck-cluster</artifactId>
    <version>2.1</version>
  </parent>
  <artifactId>cutcheck-keeper</artifactId>
  <description>The catalog's log: its leader, the keepers' rows, and every node's client.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-catalog</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-coordination</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <version>11.8.1</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.google.jimfs</groupId>
      <artifactId>jimfs</artifactId>
      <version>1.3.2</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
