<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutcheck</groupId>
    <artifactId>cutcheck-cluster</artifactId>
    <version>4.1</version>
  </parent>
  <artifactId>cutcheck-archive</artifactId>
  <description>The durable copy of the catalog's blocks and snapshots, on disks or in a bucket.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-peer</artifactId>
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
